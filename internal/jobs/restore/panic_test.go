package restore_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// The storage's client stands in for any code that a job's goroutines run, on its owner or on a worker.
func TestPanicAnywhereInAJobEndsNoNode(t *testing.T) {
	t.Parallel()
	c := start(t, 2, blobtest.NewMemory().Faulty)
	c.write(numbered("k", 200, 1, "v"))
	c.split("k100")
	panicAt := func(op blobtest.Op, folder string) {
		c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Op == op && strings.HasPrefix(call.Name, folder) {
				panic("planted")
			}
			return nil
		})
	}
	panicAt(blobtest.OpPut, "data/")
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorContains(t, err, "the job met a bug")
	c.blobs.SetFault(nil)
	link := c.backUp()

	for op, folder := range map[blobtest.Op]string{blobtest.OpGet: "links/", blobtest.OpGetRange: "data/"} {
		panicAt(op, folder)
		_, err = c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: link.End, IntoPrefix: []byte("~failed/")})
		require.ErrorContains(t, err, "the job met a bug", op)
		require.Empty(t, c.scan("~failed/"))
	}
	c.blobs.SetFault(nil)
	c.requireRestores(c.at("afterwards", link.End))
}
