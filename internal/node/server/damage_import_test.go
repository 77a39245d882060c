package server_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
)

// startWithBadImport has a bad block in the first node's table of an import, which is also a side file of its log.
func startWithBadImport(t *testing.T) *rotten {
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
	r.flipIn("log", ".annex", r.values[badRow][:64])
	return r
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
