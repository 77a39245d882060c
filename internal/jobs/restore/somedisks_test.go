package restore_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/test/known"
)

// putBackUsers loses an import with the disks of users' ranges, while the cluster's own tables go on. It returns the
// import's commit timestamp.
func putBackUsers(t *testing.T) (*cluster, waybill.JobID, waybill.Timestamp) {
	c := apart(t)
	saved := c.coldCopy()
	maps.DeleteFunc(saved.disks, func(i int, _ *crashfs.FS) bool { return i < 3 })
	id := c.hold(state{"m": "lost"})
	at, err := c.db.CommitImport(t.Context(), id)
	require.NoError(t, err)
	c.putBack(saved)
	require.Empty(t, c.scan(""))
	return c, id, at
}

func TestLossOfSomeRangesDisksIsTold(t *testing.T) {
	if known.Issue(t, "Putting back only some nodes' disks goes unnoticed by feeds and imports") {
		return
	}
	c, id, at := putBackUsers(t)
	var refusal error
	for _, err := range c.db.Changes(c.patience(), waybill.Span{}, at|1, 0) {
		refusal = err
	}
	assert.ErrorIs(t, refusal, waybill.ErrNotCovered)
	require.Eventually(t, func() bool {
		job, err := c.db.Job(c.patience(), id)
		return err == nil && job.State == waybill.JobFailed
	}, 5*time.Second, 100*time.Millisecond)
}
