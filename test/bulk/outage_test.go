package bulk

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

func TestBackupOutlastsAnOutageAtItsVeryEnd(t *testing.T) {
	const bytes, outage = 5_000_000, 8 * time.Second
	var mu sync.Mutex
	var back time.Time
	c := startCluster(t, 3)
	url := c.backupURL(func(r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if back.IsZero() && r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, chain.ID{Chain: 1}.ManifestName()) {
			back = time.Now().Add(outage)
		}
		return time.Now().Before(back)
	})
	_, err := c.ImportRows(c.ctx, randomRows("rows/", bytes), waybill.ImportOptions{})
	require.NoError(t, err)
	began := time.Now()
	_, err = c.Backup(c.ctx, url, waybill.BackupOptions{})
	require.NoError(t, err)
	require.Greater(t, time.Since(began), outage)
	_, err = c.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("the copy/")})
	require.NoError(t, err)
	c.requireRows("the copy/", bytes/rowBytes)
}
