package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A node is cut off at each point in turn while it starts some purges, and their schedules are removed before it is back.
func TestNoPurgeStartsAfterItsScheduleIsRemoved(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.limits.SteadyTime = time.Second }, func(s stage) {
		countJobs := func() int {
			jobs, err := s.db.Jobs(s.within(patience))
			require.NoError(t, err)
			return len(jobs)
		}
		for point := range 6 {
			var spans []waybill.Span
			for i := range 4 {
				spans = append(spans, waybill.Prefix(fmt.Sprintf("%d/%d/", point, i)))
				require.NoError(t, s.db.SetPurgeSchedule(s.within(patience), waybill.PurgeSchedule{Span: spans[i], OlderThan: time.Second}))
			}
			starter := s.node(s.runningJob(anyJob).Node)
			time.Sleep(time.Duration(point) * 3 * time.Millisecond)
			heal := s.network.block(s.pathsOf(starter))
			for _, span := range spans {
				_, err := s.db.RemovePurgeSchedule(s.within(patience), span)
				require.NoError(t, err)
			}
			before := countJobs()
			heal()
			time.Sleep(10 * time.Second)
			require.Equal(t, before, countJobs(), "point %d", point)
		}
	})
}
