package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A job that outlives seven nodes in a row is parked, as the likely cause of their ends. These nodes end for other reasons.
func TestStandbyGoesOnThoughItsNodesKeepCrashing(t *testing.T) {
	for _, linked := range []bool{true, false} {
		t.Run(fmt.Sprint("links meanwhile: ", linked), func(t *testing.T) {
			onTwoSites(t, func(primary, site stage) {
				followWrite := func(value string) {
					primary.fillRows(value)
					end := primary.link(waybill.BackupOptions{}).End
					site.awaitApplied(end)
					require.Equal(t, primary.fingerprint(end), site.fingerprint(0))
				}
				primary.link(waybill.BackupOptions{})
				site.follow()
				followWrite("first")
				status := site.awaitStandby(func(waybill.StandbyStatus) bool { return true })
				for crash := range 8 {
					job, err := site.db.Job(site.within(patience), status.Job)
					require.NoError(t, err)
					require.NotZero(t, job.Node, "after %d crashes, no node runs the job", crash)
					owner := site.node(job.Node)
					owner.crash()
					time.Sleep(4 * time.Second)
					owner.start(0)
					time.Sleep(15 * time.Second)
					if linked {
						followWrite(fmt.Sprint("after crash ", crash))
					}
				}
				followWrite("last")
			})
		})
	}
}
