package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// importRow takes a one-row import through some steps, and returns its vote.
func importRow(c *Cluster, id uint64, rule wire.ImportStep_OnExisting, steps ...wire.ImportStep_Step) (vote uint64) {
	for _, step := range steps {
		req := stepRequest(step, vote)
		req.ImportStep.Import, req.ImportStep.OnExisting, req.ImportStep.Block = id, rule, nil
		if req.ImportStep.StatusTime = uint64(time.Now().UnixNano()); step == wire.ImportStep_INGEST {
			req.ImportStep.Block = rows.Append(nil, rows.Entry{Key: Key(importedKey(id)), Value: []byte("imported")})
		}
		for _, r := range walk(c, req) {
			if step == wire.ImportStep_PROMISE {
				vote = max(vote, r.Timestamp)
			}
		}
	}
	return vote
}

func importedKey(id uint64) string { return fmt.Sprintf("h%03d", id) }

// I6. Forgotten imports' rows keep their timestamps and tags, and no row that was hidden appears (P6).
func TestRangeForgetsPastImportsAndKeepsTheirRows(t *testing.T) {
	const imports, held, skipped = 150, 500, 501
	load := []wire.ImportStep_Step{wire.ImportStep_BEGIN, wire.ImportStep_INGEST}
	commit := []wire.ImportStep_Step{load[0], load[1], wire.ImportStep_RECONCILE, wire.ImportStep_PROMISE, wire.ImportStep_COMMIT}
	Run(t, 3, func(c *Cluster) {
		importRow(c, held, wire.ImportStep_REPLACE, load...)
		c.Must(Put(importedKey(skipped), "there before"))
		importRow(c, skipped, wire.ImportStep_SKIP, commit...)
		c.Must(Commit(&wire.Txn{Writes: []*wire.Write{{Key: Key(importedKey(skipped)), Kind: wire.Write_DELETE}}}))
		committed := map[uint64]uint64{held: 0, skipped: 0}
		for id := uint64(1); id <= imports; id++ {
			if committed[id] = 0; id%3 == 0 {
				importRow(c, id, wire.ImportStep_REPLACE, append(load[:2:2], wire.ImportStep_FENCE, wire.ImportStep_CLEAR)...)
			} else {
				committed[id] = importRow(c, id, wire.ImportStep_REPLACE, commit...)
			}
		}
		check := func() {
			for id, at := range committed {
				found := c.Must(Get(importedKey(id), 0))
				if at == 0 {
					require.True(t, len(found.Rows) == 0 || found.Rows[0].Deleted, id)
					continue
				}
				require.Len(t, found.Rows, 1, id)
				require.Equal(t, at, found.Rows[0].Timestamp, id)
				versions := c.Must(&wire.Request{Key: Key(importedKey(id)), History: &wire.History{}}).Rows
				require.Equal(t, []any{1, id, at, "imported"}, []any{len(versions), versions[0].Import, versions[0].Timestamp, string(versions[0].Value)})
			}
		}
		check()
		late := stepRequest(wire.ImportStep_BEGIN, 0)
		late.ImportStep.Import, late.ImportStep.StatusTime = 1, committed[1]-1

		time.Sleep(2 * OutcomeTime)
		for range 2 {
			oldest := c.Must(Put("zz", "tick")).Timestamp
			time.Sleep(time.Second)
			walk(c, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: oldest}})
			check()
		}
		m, err := replica.Load(c.Engine(1).Local, c.Route("h").Range.Id)
		require.NoError(t, err)
		require.Len(t, m.State.Imports, 1)
		requireCode(c, api.Code_CONFLICT, late)

		c.Split(importedKey(imports / 2))
		c.Transfer("h", 2)
		committed[held] = importRow(c, held, wire.ImportStep_REPLACE, commit[2:]...)
		check()
		_, versions, _ := export(c, m.State.Oldest)
		require.Len(t, versions, 1)
	})
}
