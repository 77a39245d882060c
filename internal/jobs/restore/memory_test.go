package restore_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// heap is what a garbage collection found live, and that with the garbage made before the collection returned.
type heap struct{ live, withGarbage int64 }

func collect() heap {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return heap{int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())}
}

// heapGrowth returns the most that the heap grew by while work ran.
func heapGrowth(work func()) (peak heap) {
	collect() // empties the pools
	before, done := collect(), make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return peak
		case <-time.After(20 * time.Millisecond):
			now := collect()
			peak = heap{max(peak.live, now.live-before.live), max(peak.withGarbage, now.withGarbage-before.withGarbage)}
		}
	}
}

func inParallel(b *testing.B, n, atOnce int, do func(i int) error) {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	require.NoError(b, group.Wait())
}

// B2. One range has ten million tombstones with a live row after every 100,000, one has a key with
// 100,000 versions, and eight have enough of the largest values to fill every buffer. The heap is that
// of the node and the blob server together.
func BenchmarkExportMemory(b *testing.B) {
	const batches, batch, versions, bulkRanges, bulkRows = 100, 100_000, 100_000, 8, 40
	ctx, blobs, dir := b.Context(), blobtest.NewFaulty(blob.Open), b.TempDir()
	endpoint, _ := s3test.Serve(b)
	c := servertest.Start(b, 1, func(cfg *server.Config) {
		cfg.FS, cfg.Dir, cfg.Blobs = vfs.Default, dir, blobs.Open
		cfg.Limits = server.Limits{CacheBytes: 8 << 20, SplitBytes: 1 << 40}
	})
	db, err := waybill.Open(ctx, c.Endpoints())
	require.NoError(b, err)
	defer db.Close()
	require.NoError(b, db.Split(ctx, []byte("hot"), []byte("purged/")))
	inParallel(b, batches, 2, func(i int) error {
		txn := waybill.NewTxn().Put(fmt.Appendf(nil, "purged/%03d/live", i), []byte("survivor"))
		for j := range batch {
			txn = txn.Delete(fmt.Appendf(nil, "purged/%03d/%06d", i, j))
		}
		_, err := db.Exec(ctx, txn)
		return err
	})
	written := make([]waybill.Timestamp, versions)
	inParallel(b, versions, 64, func(i int) (err error) {
		written[i], err = db.Put(ctx, []byte("hot"), fmt.Appendf(nil, "%0256d", i))
		return err
	})
	inParallel(b, bulkRanges, 1, func(i int) error { return db.Split(ctx, fmt.Append(nil, "bulk/", i)) })
	inParallel(b, bulkRanges*bulkRows, 4, func(i int) error {
		value := make([]byte, waybill.MaxValueBytes)
		rand.Read(value)
		_, err := db.Put(ctx, fmt.Append(nil, "bulk/", i%bulkRanges, "/", i), value)
		return err
	})
	want, err := db.Fingerprint(ctx, waybill.Span{})
	require.NoError(b, err)
	time.Sleep(10 * time.Second) // for the engine's flushes and compactions, which use the heap too

	for _, delay := range []time.Duration{0, time.Second} {
		b.Run(fmt.Sprint("an upload takes ", delay), func(b *testing.B) {
			blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
				if calls(blobtest.OpPut, "data/", false)(call) {
					time.Sleep(delay)
				}
				return nil
			})
			var url string
			for b.Loop() {
				url = "s3://test/" + rand.Text() + "?endpoint=" + endpoint
				peak := heapGrowth(func() { _, err = db.Backup(ctx, url, waybill.BackupOptions{}) })
				require.NoError(b, err)
				b.ReportMetric(float64(peak.live)/(1<<20), "live-MiB")
				b.ReportMetric(float64(peak.withGarbage)/(1<<20), "with-garbage-MiB")
			}
			archive, err := waybill.OpenArchive(ctx, url)
			require.NoError(b, err)
			verified, err := archive.Verify(ctx)
			require.NoError(b, err)
			require.EqualValues(b, batches*(batch+1)+versions+bulkRanges*bulkRows, verified.Versions)
			got, err := archive.Fingerprint(ctx, waybill.Latest, nil)
			require.NoError(b, err)
			require.Equal(b, want, got)
			history := map[waybill.Timestamp]string{}
			for row, err := range archive.History(ctx, waybill.Latest, []byte("hot")) {
				require.NoError(b, err)
				history[row.Timestamp] = string(row.Value)
			}
			for i, at := range written {
				require.Equal(b, fmt.Sprintf("%0256d", i), history[at])
			}
		})
	}
}
