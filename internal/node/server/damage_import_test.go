package server_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// startWithBadImport has a bad block in the first node's table of an import, which is also a side file of its log.
func startWithBadImport(t *testing.T) *rotten {
	r := startWithImport(t)
	r.flipImport()
	return r
}

func startWithImport(t *testing.T) *rotten {
	r := &rotten{cluster: start(t, 3)}
	r.awaitHealthy()
	for i := range r.values {
		r.values[i] = make([]byte, 8000)
		_, _ = rand.Read(r.values[i])
	}
	_, err := r.db.ImportRows(r.ctx, func(yield func(waybill.Row, error) bool) {
		for i, value := range r.values {
			if !yield(waybill.Row{Key: rowKey(i), Value: value}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{})
	require.NoError(t, err)
	for node := range 3 {
		r.requireRow(node, 0)
	}
	r.Restart(0)
	r.awaitHealthy()
	return r
}

// flipImport damages the engine's table even if that is no longer the side file. On a slow machine the import sends its
// rows twice, and a compaction then merges the two tables.
func (r *rotten) flipImport() {
	require.NoError(r.t, r.Node(0).Engine().Settle())
	r.flipIn("log", ".annex", r.values[badRow][:64])
	r.alterAny(0, "engine", ".table", flipping(r.values[badRow][:64]))
}

func (r *rotten) requireKeptAfterPowerCut() {
	r.t.Helper()
	r.Crash(0)
	r.Restart(0)
	require.Equal(r.t, wire.NewStoreID(1, 0), r.Node(0).Store())
}

func TestMendedImportDoesNotCostTheStoreAtTheNextStart(t *testing.T) {
	r := startWithBadImport(t)
	r.meet()
	r.requireMended()
	r.requireKeptAfterPowerCut()
	r.awaitHealthy()
	r.requireWhole()
	require.False(t, r.Node(0).MetDamage())
	require.Zero(t, r.Node(0).Healed(), "nothing was left to mend")
}

func TestImportThatWasStoredAgainIsMended(t *testing.T) {
	r := startWithImport(t)
	r.alterAny(0, "log", ".annex", func(table []byte) bool {
		for range 4 { // So many are always compacted.
			require.NoError(t, r.Node(0).Engine().IngestTable(table, "", keys.Users))
		}
		return false
	})
	r.flipImport()
	r.meet()
	r.requireMended()
	r.requireKeptAfterPowerCut()
}

func TestDamagedImportIsMendedAfterARestart(t *testing.T) {
	r := startWithBadImport(t)
	r.Restart(0)
	require.Equal(t, wire.NewStoreID(1, 0), r.Node(0).Store())
	r.meet()
	r.requireKeptAfterPowerCut()
	r.requireWhole()
	r.awaitHealthy()
	r.requireKeptAfterPowerCut()
}

func TestBadFrameAtAStartCostsNoStore(t *testing.T) {
	r := startRotten(t, 3)
	r.Stop(0)
	r.flipIn("log", ".seg", r.values[badRow][:64])
	r.Restart(0)
	r.requireMended()
	r.requireKeptAfterPowerCut()
}
