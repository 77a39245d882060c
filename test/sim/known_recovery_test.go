package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/known"
)

// The node is lost while it commits an import, whose keys every range has promised to hold back.
func TestImportsKeysServeWithinThreeSecondsOfItsNodesLoss(t *testing.T) {
	if known.Issue(t, "Recovery can take longer than promised") {
		return
	}
	onStage(t, 5, func(s stage) {
		for i := range 20 { // The wait depends on when the job's claim was last renewed.
			require.Less(s.t, s.waitAfterLossInCommit(fmt.Append(nil, "k", i)), 3*time.Second)
		}
	})
}

func (s stage) waitAfterLossInCommit(key []byte) time.Duration {
	held, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) {
		yield(waybill.Row{Key: key}, nil)
	}, waybill.ImportOptions{Hold: true})
	require.NoError(s.t, err)
	go s.db.CommitImport(s.within(patience), held.Job) //nolint:errcheck // Its node may be the one that is lost.
	var job waybill.Job
	for job.Node == 0 && job.Finished == 0 {
		job, err = s.db.Job(s.within(patience), held.Job)
		require.NoError(s.t, err)
	}
	for err = waybill.ErrNotFound; errors.Is(err, waybill.ErrNotFound); {
		_, err = s.db.Get(s.within(5*time.Millisecond), key)
	}
	if job.Node == 0 {
		return 0
	}
	s.node(job.Node).crash()
	lost := time.Now()
	_, _ = s.db.Get(s.within(patience), key)
	waited := time.Since(lost)
	s.node(job.Node).start(0)
	require.NoError(s.t, s.awaitHealth())
	return waited
}
