//go:build minio

package locks

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// startMinIO returns a client with all rights, which the nodes have too, and the options of a URL. Only the bucket "locked" has object lock.
func startMinIO(t *testing.T) (_ *minio.Client, options string) {
	user, secret := rand.Text(), rand.Text()
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := free.Addr().String()
	require.NoError(t, free.Close())
	process := exec.Command("minio", "server", "--quiet", "--address", address, t.TempDir())
	process.Env = []string{"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	process.Stderr = os.Stderr
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(user, secret, ""), Region: "us-east-1"})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.MakeBucket(t.Context(), "plain", minio.MakeBucketOptions{}) == nil }, servertest.Patience, 100*time.Millisecond)
	require.NoError(t, client.MakeBucket(t.Context(), "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	return client, "?endpoint=http://" + address
}

func startCluster(t *testing.T) *waybill.DB {
	db, err := waybill.Open(t.Context(), servertest.Start(t, 1, func(cfg *server.Config) { cfg.Blobs = blob.Open }).Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func lock(t *testing.T, db *waybill.DB, url string, d time.Duration) error {
	_, err := db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: url, Every: time.Hour, FullEvery: 24 * time.Hour, Lock: d})
	if err == nil {
		require.Eventually(t, func() bool {
			schedules, err := db.BackupSchedules(t.Context())
			return err == nil && schedules[0].Last != nil && schedules[0].Last.State == waybill.JobSucceeded && time.Until(schedules[0].Next.Time()) > time.Minute
		}, servertest.Patience, 50*time.Millisecond)
	}
	return err
}

func TestLockedTimesOutlastAllThatTheCredentialsAllow(t *testing.T) {
	ctx := t.Context()
	client, options := startMinIO(t)
	db, url := startCluster(t), "s3://locked/ledger"+options
	require.ErrorContains(t, lock(t, db, "s3://plain/ledger"+options, time.Hour), "a bucket with object lock")
	require.NoError(t, lock(t, db, url, 48*time.Hour))

	states := map[waybill.Timestamp]waybill.Fingerprint{}
	for round := range 4 {
		txn := waybill.NewTxn()
		for i := range 500 {
			txn = txn.Put(fmt.Appendf(nil, "k/%04d", i*(round+1)), []byte(rand.Text()))
		}
		_, err := db.Exec(ctx, txn)
		require.NoError(t, err)
		if round == 2 {
			require.NoError(t, lock(t, db, url, time.Hour), "a shorter lock, while the owner's file has the longer")
		}
		link, err := db.Backup(ctx, url, waybill.BackupOptions{Full: round == 2})
		require.NoError(t, err)
		states[link.End], err = db.Fingerprint(ctx, waybill.Prefix(""))
		require.NoError(t, err)
		if round == 3 {
			expired, err := db.ExpireBackup(ctx, url, waybill.ExpireOptions{Before: link.End, Apply: true})
			require.NoError(t, err)
			require.Equal(t, []uint32{1, 2}, expired.Locked)
		}
	}
	_, err := db.RemoveBackupSchedule(ctx, url)
	require.NoError(t, err)
	before := time.Now()
	time.Sleep(10 * time.Millisecond) // The server's times are in milliseconds.

	// Every version that can go goes. The rest is hidden or overwritten, and both chains are marked as expired.
	put := func(key, content string) {
		_, err := client.PutObject(ctx, "locked", key, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	var kept []string
	for version := range client.ListObjectsIter(ctx, "locked", minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(t, version.Err)
		if client.RemoveObject(ctx, "locked", version.Key, minio.RemoveObjectOptions{VersionID: version.VersionID, GovernanceBypass: true}) != nil {
			kept = append(kept, version.Key)
		}
	}
	for i, key := range kept {
		put(key, "ransom")
		if i%2 == 0 {
			require.NoError(t, client.RemoveObject(ctx, "locked", key, minio.RemoveObjectOptions{}))
		}
	}
	for number := range uint32(2) {
		put("ledger/"+chain.ExpiredName(number+1), string(chain.Encode(&chainpb.Expired{Incomplete: true})))
	}

	past := url + "&stored_at=" + before.UTC().Format(time.RFC3339Nano)
	for at, want := range states {
		heir := startCluster(t)
		_, err := heir.Restore(ctx, url, waybill.RestoreOptions{AsOf: at})
		require.Error(t, err)
		_, err = heir.Restore(ctx, past, waybill.RestoreOptions{AsOf: at})
		require.NoError(t, err)
		got, err := heir.Fingerprint(ctx, waybill.Prefix(""))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	archive, err := waybill.OpenArchive(ctx, past)
	require.NoError(t, err)
	_, err = archive.Verify(ctx)
	require.NoError(t, err)
	_, err = db.Backup(ctx, past, waybill.BackupOptions{})
	require.ErrorContains(t, err, "can only be read")
}
