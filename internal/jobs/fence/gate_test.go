package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// S12.
func TestGateWaitsAfterAPause(t *testing.T) {
	g := NewGate(func() *wire.Policy { return nil })
	g.looked.Store(true)
	g.awakeUntil.Store(int64(g.clock.Now()))
	wait, refusal := g.Writable(0)
	require.NoError(t, refusal)
	require.True(t, wait)
}
