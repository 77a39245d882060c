package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/test/scene"
)

// Bug 4023. Release 901ef8be gave a restore's indexes neighbouring IDs, and its nodes read up to the very end of an index.
func TestReadsOfNeighbouringIndexesStayApart(t *testing.T) {
	onStage(t, 3, func(s stage) {
		ctx, node := s.within(patience), s.node(1).node.Load().KV()
		first := api.NewJobID() &^ 0xff
		var both []*wire.Span
		for i, field := range []string{"eta", "weight"} {
			x := &wire.Index{Id: first + uint64(i), Prefix: []byte("s/")}
			_, err := node.Indexes.(api.IndexesServer).CreateIndex(ctx, &api.CreateIndexRequest{Id: x.Id, Name: field, Prefix: x.Prefix, Fields: []string{field}})
			require.NoError(t, err)
			s.awaitWhole(waybill.Index{Name: field}, 0)
			both = append(both, wire.NewSpan(x.Entries()))
		}
		for i := range 10 {
			s.write(waybill.NewTxn().Put(fmt.Appendf(nil, "s/%d", i), fmt.Appendf(nil, `{"eta":%d,"weight":%d}`, i, i)))
		}
		_, err := s.db.Update(ctx, func(tx *waybill.Tx) error {
			_, late := allRows(tx.Lookup(waybill.Where("eta").AtLeast(7)))
			_, light := allRows(tx.Lookup(waybill.Where("weight").Below(3)))
			return cmp.Or(late, light, tx.Put([]byte("report"), nil))
		})
		require.NoError(t, err)

		read, err := node.Router().Now(ctx)
		require.NoError(t, err)
		s.dropIndex(waybill.Index{Name: "weight"})
		// The drop has deleted entries too, so the reads keep to where there never were any.
		both[0].Start = append(both[0].Start, 0xf0)
		both[1].End = slices.Concat(both[1].Start, []byte{0, 0})
		txn := &wire.Txn{ReadTimestamp: read, Reads: both, Writes: []*wire.Write{{Key: keys.User([]byte("report"))}}}
		id := &wire.TxnID{Anchor: txn.Writes[0].Key, Born: node.Router().Time(), Nonce: 1}
		_, err = node.Router().Do(ctx, &wire.Request{Key: id.Anchor, Commit: &wire.Commit{Id: id, Txn: txn}})
		require.ErrorContains(t, err, "the transaction's lookup no longer holds")
	})
}

// lookUpAtEachNode returns how many rows the nodes find, which must agree.
func (s stage) lookUpAtEachNode(index string, equals ...string) (rows int) {
	s.t.Helper()
	for i, m := range s.machines {
		page, err := m.node.Load().KV().LookupFor(s.within(patience), &api.LookupRequest{Index: index, Equals: equals})
		require.NoError(s.t, err)
		require.True(s.t, i == 0 || len(page.Rows) == rows, "node %d finds %d rows, and the one before it %d", i+1, len(page.Rows), rows)
		rows = len(page.Rows)
	}
	return rows
}

// Bug 4022.
func TestLookupIsNotJudgedByTheLastIndexOfItsName(t *testing.T) {
	onStage(t, 3, func(s stage) {
		narrow := waybill.Index{Name: byDepot.Name, Prefix: byDepot.Prefix, Fields: byDepot.Fields[:1]}
		s.createIndex(narrow)
		s.ship(14, "Oslo", false)
		require.Equal(t, 14, s.lookUpAtEachNode(narrow.Name, `"Oslo"`))
		s.dropIndex(narrow)
		s.createIndex(byDepot)
		require.Equal(t, 2, s.lookUpAtEachNode(byDepot.Name, `"Oslo"`, "3"))
	})
}

// stalled is a job's runner on a node that has been paused.
type stalled struct{ job.Runner }

func (stalled) Run(ctx context.Context, _ *job.Handle) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// N2, bug 4022: a drop has freed the name, and its job has yet to take a step.
func TestNewIndexEndsTheLastOfItsName(t *testing.T) {
	onStage(t, 3, func(s stage) {
		ctx, node := s.within(patience), s.node(1).node.Load().KV()
		s.createIndex(waybill.Index{Name: "by-port", Prefix: []byte("s/"), Fields: []string{"from"}})
		s.write(waybill.NewTxn().Put([]byte("s/1"), []byte(`{"from":"Oslo","to":"Riga"}`)))
		require.Equal(t, 1, s.lookUpAtEachNode("by-port", `"Oslo"`))

		paused := job.New(job.Config{DB: node})
		defer paused.Close()
		paused.Register(api.KindIndex, stalled{})
		spec, err := (&wire.IndexSpec{Drop: node.Indexes.Known("by-port").Index}).MarshalVT()
		require.NoError(t, err)
		_, err = paused.Submit(ctx, job.Request{ID: api.NewJobID(), Kind: api.KindIndex, Spec: spec, Decide: func(tx *kv.Tx) error {
			return tx.Delete(keys.System("index", []byte("by-port")))
		}})
		scene.Step(t, "drop the index", err)

		s.createIndex(waybill.Index{Name: "by-port", Prefix: []byte("s/"), Fields: []string{"to"}})
		require.Zero(t, s.lookUpAtEachNode("by-port", `"Oslo"`))
		require.Equal(t, 1, s.lookUpAtEachNode("by-port", `"Riga"`))
	})
}
