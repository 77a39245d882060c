package mvcc

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/cockroachkvs"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"
)

// formatName carries the version of this package's layout. Pebble stores it as the comparer's name,
// and refuses a store or a file that has another.
const formatName = "waybill.store.v2"

// newestShare is the part of Options.CacheBytes, as a divisor, that goes to newest versions.
const newestShare = 2

func pebbleOptions(o Options, flushFailed func(error)) *pebble.Options {
	comparer := cockroachkvs.Comparer
	comparer.Name = formatName
	// Pebble retries at once, and a line for each try would fill the log's disk too.
	complain := rate.Sometimes{Interval: 5 * time.Second}
	p := &pebble.Options{
		FS:                      orderedMarkers{o.FS},
		Logger:                  pebbleLogger{o.Logger},
		FormatMajorVersion:      pebble.FormatTableFormatV6,
		Comparer:                &comparer,
		KeySchema:               cockroachkvs.KeySchema.Name,
		KeySchemas:              sstable.MakeKeySchemas(&cockroachkvs.KeySchema),
		BlockPropertyCollectors: cockroachkvs.BlockPropertyCollectors,
		DisableWAL:              true,

		// Pebble takes its memtables, one filling and one being flushed, out of the block cache.
		CacheSize:                   o.CacheBytes - o.CacheBytes/newestShare + 2*o.MemTableBytes,
		MemTableSize:                uint64(o.MemTableBytes),
		MemTableStopWritesThreshold: 4,
		// Each compaction out of level 0 rewrites the level below, so it waits for four flushes.
		L0CompactionThreshold: 8,
		// A stalled write stalls every range on its Raft loop, so slower reads are the lesser harm.
		L0StopWritesThreshold:      200,
		LBaseMaxBytes:              4 * o.MemTableBytes,
		MaxOpenFiles:               8192,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 4) },

		EventListener: &pebble.EventListener{
			// By default Pebble ends the process. The read that met the damage fails instead.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				o.Logger.Error("a store file is damaged", "file", info.Path, "error", info.Details)
			},
			FlushEnd: func(info pebble.FlushInfo) {
				if isFailure(info.Err) {
					flushFailed(info.Err)
				}
			},
			BackgroundError: func(err error) {
				if isFailure(err) {
					complain.Do(func() { o.Logger.Error("a flush or compaction failed, and will be tried again", "error", err) })
				}
			},
		},
	}
	p.TargetFileSizes[0] = max(o.MemTableBytes/8, 32<<10)
	for i := range p.Levels {
		p.Levels[i] = pebble.LevelOptions{
			BlockSize:      8 << 10,
			IndexBlockSize: 32 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
	}
	always := func() bool { return true }
	// R2: an ingest that is queued behind a memtable is recorded only in the log, which is off.
	p.Experimental.DisableIngestAsFlushable = always
	p.Experimental.EnableColumnarBlocks = always
	p.Experimental.EnableValueBlocks = always
	p.Experimental.ReadSamplingMultiplier = -1
	p.EnsureDefaults()
	return p
}

// isFailure tells failures from the errors that Pebble reports in the course of its work: a flush
// had nothing to write, or an excise made it start again.
func isFailure(err error) bool {
	return err != nil && !errors.Is(err, pebble.ErrCancelledCompaction) && err.Error() != "pebble: empty table"
}

type pebbleLogger struct{ log *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "event", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("pebble", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it when it no longer knows what is on disk.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	panic(fmt.Sprintf(format, args...))
}
