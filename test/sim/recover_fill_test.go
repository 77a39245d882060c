package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// N5: the fill has read a row that goes back. A part on the index's record, whose anchor is hit too, keeps it from its end until the recovery.
func TestIndexThatWasBeingFilledServesNoLookupOverRecoveredRows(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.loseAfterFill(func() {
			router, record := s.node(1).process.node.KV().Router(), keys.System("index", []byte(byDepot.Name))
			require.NoError(t, errorOf(router.Do(s.within(patience), &wire.Request{Key: record, Prepare: &wire.Prepare{
				Id: &wire.TxnID{Anchor: keys.User([]byte("t/anchor")), Born: router.Time(), Nonce: 1}, Attempt: &wire.Attempt{Nonce: 1, Born: router.Time()},
				Txn: &wire.Txn{Writes: []*wire.Write{{Kind: wire.Write_DELETE, Key: record}}},
			}})))
		})
		h := s.byHand()
		h.giveUp()
		carryOut := h.prepareAll()
		time.Sleep(15 * time.Second) // The job gets its next owner.
		h.requireWholeLookupAfter(carryOut)
	})
}

// N5: the rows' range is lost just as the job asks it, and no survivor has its mark. The test sends what the job would have sent
// had the answer still come, and so decides when that arrives: after the surveys.
func TestIndexThatOpensAfterTheSurveysServesNoLookupOverRecoveredRows(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.loseAfterFill(func() {})
		h := s.byHand()
		h.giveUp()
		prepare, carryOut := h.claim()

		db, key := s.node(1).process.node.KV(), keys.System("index", []byte(byDepot.Name))
		require.NoError(t, errorOf(db.Update(s.within(patience), func(tx *kv.Tx) error {
			record := &wire.IndexRecord{}
			row, err := tx.Get(key)
			require.NoError(t, cmp.Or(err, record.UnmarshalVT(row.Value)))
			require.Zero(t, record.WholeFrom, "the job has opened the index itself")
			entries := record.Index.Entries()
			opened, err := db.Router().Do(s.within(patience), &wire.Request{
				Key: entries.Start, End: entries.End, IndexStep: &wire.IndexStep{Step: wire.IndexStep_OPEN, Index: record.Index, Timestamp: db.Router().Time()},
			})
			require.NoError(t, err)
			record.WholeFrom = opened.Timestamp
			return systable.Put(tx, key, record)
		})))

		for node := 1; node <= 4; node++ {
			require.NoError(t, errorOf(h.step(node, prepare[node])))
		}
		h.requireWholeLookupAfter(carryOut)
	})
}

// loseAfterFill has the fill of byDepot read a row that goes back. The nodes are lost after last, which runs while the job saves its checkpoint.
func (s stage) loseAfterFill(last func()) {
	s.createIndex(byPlate) // It gives entries a range of their own.
	s.placeForLoss(false)
	s.ship(3, "Oslo", false)
	// A job whose owner is lost before the checkpoint reads the rows again, and so never comes to ask their range.
	socket := s.network.open("creator")
	db, err := waybill.Open(s.within(patience), s.endpoints()[:1], waybill.WithDialer(socket.dial))
	require.NoError(s.t, err)
	defer db.Close()
	for _, m := range s.machines[1:] {
		s.network.block([]path{{"creator", m.address}})
	}
	s.loseAfter(func() {
		s.write(waybill.NewTxn().Put([]byte("s/0000"), shipment("Riga", 1)))
		for _, m := range s.machines {
			m.syncTime.Store(int64(20 * time.Millisecond))
		}
		go db.CreateIndex(s.within(time.Hour), byDepot, waybill.IndexOptions{}) //nolint:errcheck // Another job takes its place.
		for s.storedEntries(0) < 3 {
			time.Sleep(time.Millisecond)
		}
		last()
	})
	jobs, err := s.db.Jobs(s.within(patience))
	require.NoError(s.t, err)
	require.True(s.t, slices.ContainsFunc(jobs, func(j waybill.Job) bool { return j.Node == 1 }), "%+v", jobs)
}

func (h byHand) requireWholeLookupAfter(carryOut *wire.RecoveryStep) {
	for node := 1; node <= 4; node++ {
		require.NoError(h.t, errorOf(h.step(node, carryOut)))
	}
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		found, err := h.lookUp(search{index: byDepot, equals: []any{"Oslo"}})
		if err == nil {
			require.Len(h.t, found, 3)
			return
		}
		require.Less(h.t, time.Since(began), patience, "%v", err)
	}
}
