package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/jobs/fence"
)

// S12.
func TestPrimaryIsHeardThoughItsFirstNodesCannotReachTheStorage(t *testing.T) {
	onPreparedStage(t, 5, func(s stage) { s.bare = true }, func(primary stage) {
		site := primary.secondSite(newDice(*stageSeed + 1<<32))
		defer site.close()
		link := primary.link(waybill.BackupOptions{})
		site.follow()
		site.awaitApplied(link.End)
		for _, m := range primary.machines {
			m.process.denied.Store(wire.NodeOf(m.node.Load().Store()) <= fence.Lookers)
		}
		require.NoError(t, primary.put("in no link"))
		site.requireRefused(waybill.PromoteOptions{}, "the primary lives")
	})
}
