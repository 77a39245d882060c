package restore_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/node/server"
)

const bulkyRows, bulkyRowBytes = 3000, 8 << 10

func usualLimits(cfg *server.Config) {
	cfg.Limits.Backup, cfg.Limits.Restore = backup.Limits{}, restore.Limits{}
}

func withDisks(bytes uint64) func(*server.Config) {
	return func(cfg *server.Config) { cfg.FS = sized{cfg.FS, bytes} }
}

// importBulky imports 24 MiB. Only so many bytes of each value do not compress.
func (c *cluster) importBulky(noise int, o waybill.ImportOptions) error {
	_, err := c.db.ImportRows(c.t.Context(), func(yield func(waybill.Row, error) bool) {
		for i, more := 0, true; i < bulkyRows && more; i++ {
			value := make([]byte, bulkyRowBytes)
			rand.Read(value[:noise])
			more = yield(waybill.Row{Key: fmt.Appendf(nil, "k/%05d", i), Value: value}, nil)
			time.Sleep(5 * time.Millisecond) // Gossip keeps up with the sort's files.
		}
	}, o)
	return err
}

func requireNoFit(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, waybill.ErrDiskFull)
	require.Regexp(t, `cannot fit: with replicas it needs at least \d+ MiB of disk space, and .* have room for \d+ MiB`, err.Error())
}

func TestBackupThatCannotFitIsRefusedAtItsStart(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewMemory().Faulty
	source := start(t, 1, blobs, usualLimits)
	require.NoError(t, source.importBulky(bulkyRowBytes, waybill.ImportOptions{}))
	source.backUp()

	c := start(t, 3, blobs, usualLimits, withDisks(30<<20))
	for _, dry := range []bool{true, false} {
		_, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, DryRun: dry})
		requireNoFit(t, err)
	}
	_, err := c.db.StartStandby(t.Context(), chainURL)
	requireNoFit(t, err)

	part, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix([]byte("k/001")))})
	require.NoError(t, err)
	require.EqualValues(t, 100, part.Rows)
}

func TestBackupThatOnlyLooksTooLargeIsRestored(t *testing.T) {
	t.Parallel()
	for name, fill := range map[string]func(*cluster){
		"values compress": func(c *cluster) { require.NoError(c.t, c.importBulky(100, waybill.ImportOptions{})) },
		"most rows are deleted": func(c *cluster) {
			require.NoError(c.t, c.importBulky(bulkyRowBytes, waybill.ImportOptions{}))
			c.backUp()
			deleted := state{}
			for i := range bulkyRows {
				if i%20 != 0 {
					deleted[fmt.Sprintf("k/%05d", i)] = ""
				}
			}
			c.write(deleted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			blobs := blobtest.NewMemory().Faulty
			source := start(t, 1, blobs, usualLimits)
			fill(source)
			source.backUp()
			c := start(t, 1, blobs, usualLimits, withDisks(30<<20))
			_, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, DryRun: true})
			require.NoError(t, err)
		})
	}
}

func TestImportThatCannotFitIsRefusedOnceSorted(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty, usualLimits, withDisks(60<<20), func(cfg *server.Config) { cfg.Limits.Sort.RunBytes = 1 << 20 })
	require.NoError(t, c.importBulky(100, waybill.ImportOptions{DryRun: true}))
	requireNoFit(t, c.importBulky(bulkyRowBytes, waybill.ImportOptions{}))
}

// The input is in the order of days, so no run of its sort has the same value twice.
func TestImportThatCompressesOnlyInKeyOrderIsNotRefused(t *testing.T) {
	t.Parallel()
	const days = 10
	c := start(t, 1, blobtest.NewMemory().Faulty, usualLimits, withDisks(60<<20), func(cfg *server.Config) { cfg.Limits.Sort.RunBytes = 1 << 20 })
	values := make([]byte, bulkyRows*bulkyRowBytes/days)
	rand.Read(values)
	_, err := c.db.ImportRows(t.Context(), func(yield func(waybill.Row, error) bool) {
		for day := range days {
			for device, value := range slices.Collect(slices.Chunk(values, 1<<10)) {
				if !yield(waybill.Row{Key: fmt.Appendf(nil, "k/%05d/%d", device, day), Value: value}, nil) {
					return
				}
			}
			time.Sleep(2 * time.Second) // Gossip keeps up with the sort's files.
		}
	}, waybill.ImportOptions{DryRun: true})
	require.NoError(t, err)
}
