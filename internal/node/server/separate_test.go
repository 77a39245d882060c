package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// holdAmongLive leaves an import undecided that is large enough for separate runs, and has a live row in its midst.
func (c cluster) holdAmongLive() waybill.JobID {
	const rows = 2000
	key := func(i int) []byte { return fmt.Appendf(nil, "held/%05d", i) }
	_, err := c.db.Put(c.ctx, key(rows/2), []byte("live"))
	require.NoError(c.t, err)
	held, err := c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) {
		for i := 0; i < rows && yield(waybill.Row{Key: key(i), Value: []byte(strings.Repeat("v", 100))}, nil); i++ {
			continue
		}
	}, waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
	require.NoError(c.t, err)
	return held.Job
}

// requireSeparateRuns goes by whether the last release could read the node's manifest.
func (c cluster) requireSeparateRuns(want bool) {
	eventually(c.t, func(t *assert.CollectT) {
		require.NoError(t, c.Node(0).Engine().Flush())
		_, err := statefile.Read(c.Disk(0), servertest.Dir+"/data/engine/MANIFEST", 1)
		require.Equal(t, want, err != nil, err)
	})
}

// U3, I1
func TestImportsHaveSeparateRunsOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	versions := map[int]protocol.Versions{0: lastRelease}
	c := releases(t, 1, versions)
	before := c.holdAmongLive()
	c.requireSeparateRuns(false)
	require.NoError(t, c.db.AbortImport(c.ctx, before))

	delete(versions, 0)
	c.Restart(0)
	eventually(t, func(t *assert.CollectT) {
		_, err := c.db.FinishUpgrade(c.ctx)
		require.NoError(t, err)
		require.EqualValues(t, protocol.Newest, c.version())
	})
	after := c.holdAmongLive()
	c.requireSeparateRuns(true)
	require.NoError(t, c.db.AbortImport(c.ctx, after))
	c.Crash(0)
	c.Restart(0)
	c.requireSeparateRuns(false)
}
