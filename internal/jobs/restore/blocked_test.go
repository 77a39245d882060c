package restore_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

func TestImportThatWaitsForABackupIsAProblemAndEndsWithItsTrueCause(t *testing.T) {
	t.Parallel()
	for name, cancelled := range map[string]bool{"left alone": false, "cancelled": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var w lastWords
			c := start(t, 3, blobtest.NewMemory().Faulty, w.listen)
			id, saved := c.abortPastDecision(&w)
			c.backUp()
			c.blobs.SetFault(func(context.Context, blobtest.Call) error { return errors.New("access denied") })
			c.putBack(saved)
			want := "a backup lists it as aborted"
			if cancelled {
				want = "was cancelled"
				go c.db.CancelJob(c.patience(), id) //nolint:errcheck // The job's end is checked below.
				c.eventually("the order to cancel", func() bool {
					j, err := c.db.Job(t.Context(), id)
					return err == nil && j.Err != nil
				})
			}
			c.awaitProblem("holds up its keys and all backups")

			c.blobs.SetFault(nil)
			_, err := c.db.WaitImport(c.patience(), id, nil)
			require.ErrorIs(t, err, waybill.ErrAborted)
			require.ErrorContains(t, err, want)
			require.Empty(t, c.scan("m/"))
			problems, _ := c.health()
			require.NotContains(t, problems, "holds up")
		})
	}
}
