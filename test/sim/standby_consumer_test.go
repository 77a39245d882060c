package sim

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// mirroringConsumer keeps the newest version of each key that a feed has given it.
type mirroringConsumer struct {
	rows             map[string]waybill.Timestamp
	resolved, newest waybill.Timestamp
}

func (c *mirroringConsumer) apply(e waybill.Event) {
	if e.Resolved != 0 {
		c.resolved = e.Resolved
	} else {
		c.rows[string(e.Key)], c.newest = max(c.rows[string(e.Key)], e.Timestamp), max(c.newest, e.Timestamp)
	}
}

// The manual's rule for the primary's consumers holds wherever one has stopped, also within a period.
func TestConsumerThatHasNoLostVersionGoesOnAfterAPromotion(t *testing.T) {
	onTwoSites(t, func(primary, site stage) {
		start := primary.link(waybill.BackupOptions{}).End
		site.follow()
		site.awaitApplied(start)
		var stops []mirroringConsumer
		c := mirroringConsumer{rows: map[string]waybill.Timestamp{}, resolved: start}
		period := func(keys ...string) {
			for _, key := range keys {
				require.NoError(t, primary.importKey(key, waybill.ImportOptions{}))
			}
			for event, err := range primary.db.Changes(primary.within(patience), everything, c.resolved, 0) {
				require.NoError(t, err)
				c.apply(event)
				stops = append(stops, mirroringConsumer{maps.Clone(c.rows), c.resolved, c.newest})
			}
		}
		period("a", "b")
		period("b", "c")
		primary.written("a")
		primary.link(waybill.BackupOptions{})
		period("lost/1", "lost/2")
		promoted := site.promote(waybill.PromoteOptions{Mode: waybill.Drill})

		want := map[string]waybill.Timestamp{}
		for row, err := range site.db.Scan(site.within(patience), everything) {
			require.NoError(t, err)
			want[string(row.Key)] = row.Timestamp
		}
		var wentOn, misledByResolved int
		for _, c := range stops {
			mustRebuild, seemsSound := c.newest > promoted, c.resolved <= promoted
			for event, err := range site.db.Changes(site.within(patience), everything, min(c.resolved, promoted), 0) {
				require.NoError(t, err)
				c.apply(event)
			}
			require.Equal(t, !mustRebuild, maps.Equal(want, c.rows))
			if !mustRebuild {
				wentOn++
			} else if seemsSound {
				misledByResolved++
			}
		}
		require.Equal(t, [2]int{7, 2}, [2]int{wentOn, misledByResolved})
	})
}
