//go:build clients

package clients

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Bug 2001: a restored cluster refuses a bare start, which another cluster may have given.
func TestFollowerFromThePresentOfARestoredCluster(t *testing.T) {
	t.Parallel()
	old, c := startCluster(t, 1), startCluster(t, 1)
	_, err := old.db.Put(t.Context(), []byte("old"), nil)
	require.NoError(t, err)
	_, err = old.db.Backup(t.Context(), old.BackupURL, waybill.BackupOptions{})
	require.NoError(t, err)
	_, err = c.db.Restore(t.Context(), old.BackupURL, waybill.RestoreOptions{})
	require.NoError(t, err)

	eachLanguage(t, []language{python, asyncio, java}, func(t *testing.T, d *driver) {
		db, prefix := d.open(t, c.addresses(d), longestWait, longestWait, ""), d.name+"/"
		_, err := c.db.Put(t.Context(), []byte(prefix+"before"), nil)
		require.NoError(t, err)
		writing, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for pace.Sleep(writing, 50*time.Millisecond) {
				_, _ = c.db.Put(writing, []byte(prefix+"after"), marked) // The next one does as well.
			}
		}()
		var got []string
		_, err = db.start("changes", []byte(prefix), "-", 1).end(func(item []string) { got = append(got, string(unhex(item[0]))) })
		require.NoError(t, err)
		require.Equal(t, []string{prefix + "after"}, got)
	})
}
