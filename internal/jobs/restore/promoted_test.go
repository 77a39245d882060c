package restore_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

const acrossURL = "s3://test/own"

// takenAcross makes a link as release c0f6c2cb made it. It has only some keys, and so no events that would show the promotion.
func takenAcross(t *testing.T) (primary, c *cluster, empty waybill.Link) {
	primary = seeded(t, 1)
	primary.backUp()
	c, some := start(t, 1, primary.blobs), waybill.BackupOptions{Span: new(waybill.Prefix("k/"))}
	empty, err := c.db.Backup(t.Context(), acrossURL, some)
	require.NoError(t, err)
	_, err = c.db.StartStandby(t.Context(), chainURL)
	require.NoError(t, err)
	_, err = c.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Drill})
	require.NoError(t, err)

	store := c.store(acrossURL)
	catalog, err := archive.Load(t.Context(), store)
	require.NoError(t, err)
	across, err := catalog.Draft(catalog[0].Last().Cluster, nil, false)
	require.NoError(t, err)
	across.Job, across.End, across.Witnessed = 7, uint64(c.now("").at), true
	_, err = archive.Publish(t.Context(), store, across)
	require.NoError(t, err)
	return primary, c, empty
}

// B10.
func TestClusterCondemnsAChainThatWasTakenAcrossItsPromotion(t *testing.T) {
	const url = acrossURL
	primary, c, empty := takenAcross(t)
	store := c.store(url)
	catalog, err := archive.Load(t.Context(), store)
	require.NoError(t, err)
	across := catalog[0].Last()

	_, err = c.db.Restore(t.Context(), url, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("~")})
	require.ErrorIs(t, err, waybill.ErrDamaged)

	next, err := c.db.Backup(t.Context(), url, waybill.BackupOptions{})
	require.NoError(t, err)
	require.Equal(t, empty.Chain+1, next.Chain)
	for range 2 {
		_, err = archive.Verify(t.Context(), store)
		require.ErrorContains(t, err, "lacks rows that the cluster got as a standby")
	}
	require.Equal(t, primary.record, primary.restored(url, waybill.Latest))

	// That release may have begun several chains since.
	for range 2 {
		require.NoError(t, store.Delete(t.Context(), across.FlawName()))
		_, err = c.db.Backup(t.Context(), url, waybill.BackupOptions{Full: true})
		require.NoError(t, err)
	}
	_, err = archive.Verify(t.Context(), store)
	require.ErrorContains(t, err, "lacks rows that the cluster got as a standby")
}

// S11.
func TestPromotedStandbyTakesAReadTimestampOnlyWithItsClustersID(t *testing.T) {
	var last string
	withHTTP := func(cfg *server.Config) {
		var err error
		cfg.HTTP, err = socket.Listen("127.0.0.1:0")
		require.NoError(t, err)
		last = cfg.HTTP.Addr().String()
	}
	primary := seeded(t, 1, withHTTP)
	address := map[*cluster]string{primary: last}
	primary.backUp()
	c := start(t, 1, primary.blobs, withHTTP)
	address[c] = last
	commit := func(to *cluster, read waybill.Timestamp, named string) (status int, cluster string) {
		body := fmt.Sprintf(`{"read_timestamp":"%d","reads":[{"key":"k/000"}],"then":[{"put":{"key":"k/000","value":"v"}}]}`, uint64(read))
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address[to]+"/v1/txn", strings.NewReader(body))
		require.NoError(t, err)
		req.Header.Set("Content-Type", "application/json")
		req.Header.Set(clusterid.Header, named)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		return resp.StatusCode, resp.Header.Get(clusterid.Header)
	}
	_, err := c.db.StartStandby(t.Context(), chainURL)
	require.NoError(t, err)
	_, err = c.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Drill})
	require.NoError(t, err)

	status, theirs := commit(primary, primary.now("").at, "")
	require.Equal(t, http.StatusOK, status, "a cluster that never was a standby needs no ID")
	var own string
	for _, named := range []string{"", theirs} {
		status, own = commit(c, primary.now("").at, named)
		require.Equal(t, http.StatusConflict, status)
	}
	require.Equal(t, primary.record, c.scan(""))
	status, _ = commit(c, c.now("").at, own)
	require.Equal(t, http.StatusOK, status)
}

// S11, I12.
func TestImportTakesNoLaterTimeOfTheOldPrimary(t *testing.T) {
	primary := seeded(t, 1)
	primary.backUp()
	c := start(t, 1, primary.blobs)
	require.NoError(t, failureOf(c.db.StartStandby(t.Context(), chainURL)))
	require.NoError(t, failureOf(c.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Drill})))
	c.write(state{"sum": "500"})
	written := c.now("").at
	var read waybill.Timestamp
	primary.eventually("a later time", func() bool {
		read = primary.exec(waybill.NewTxn().Put([]byte("other"), nil)).Timestamp
		return read > written
	})

	file := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(file, []byte("key,value\nsum,1\n"), 0o600))
	load := func(since waybill.Timestamp, in string) error {
		return failureOf(c.db.ImportFiles(t.Context(), []string{file}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, UnchangedSince: since, ReadIn: in}))
	}
	require.ErrorIs(t, load(read, ""), waybill.ErrRefused)
	require.ErrorIs(t, load(read, primary.db.Cluster()), waybill.ErrRefused)
	require.Equal(t, "500", c.scan("")["sum"])
	require.NoError(t, load(written, c.db.Cluster()))
}
