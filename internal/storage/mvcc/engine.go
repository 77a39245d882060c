// Package mvcc keeps a store's data in a tree of package lsm.
//
// There are three key spaces. Versions are the rows, each under a key and a timestamp. Records are
// a range's own bookkeeping, filed under one of its keys so that they follow splits and travel in
// snapshots. Locals belong to the store and never leave it.
//
// # Visibility
//
// A version that an import ingested is tagged with that import, and sits among its key's other
// versions at a position that is no later than the import's commit. A read at T sees it only if the
// import committed at C <= T and the row is not dormant, and then reports it at C. Otherwise the next
// older version counts. So before an import commits, its rows must be moved above whatever has been
// written over them (I4), which Contests finds.
//
// # Durability
//
// The tree has no log of its own, since the Raft log holds every write. A crash keeps some prefix of the
// committed batches, at least those before the last Flush. The calls that take locals are atomic
// with them, and never survive a crash that loses an earlier batch with one of the same locals. So
// a range that writes its applied index as a local always finds the data of exactly that index (R2).
// Only IngestTable and a collection may run ahead of it.
//
// # Concurrency
//
// An Engine is safe for concurrent use; a Batch, View or Staged is not. Each call reads one
// consistent state, except of a span that Apply or Remove is replacing. The engine does not know
// who owns a span, so check that after reading (R3). Results belong to the caller, but the slices
// passed to a callback are valid only during that call.
package mvcc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
	"github.com/tallowmere/waybill/internal/storage/storev2"
)

// ErrWouldWait ends a brief read that needs the disk, or would take long. It has no code, and is for no client.
var ErrWouldWait = lsm.ErrWouldWait

// Options configures an Engine. Sizes left at zero take their defaults.
type Options struct {
	FS vfs.FS
	// Dir is the engine's own directory. It is created if missing.
	Dir string
	// CacheBytes is shared by the tables' indexes and filters, and the cache of newest versions. The default is 512 MiB.
	CacheBytes int64
	// SharedMemory says that other nodes may count on the same memory, so a small store should leave most of CacheBytes alone.
	SharedMemory bool
	// MemTableBytes is how much is written between flushes. The default is 64 MiB.
	MemTableBytes int64
	// BulkBytes is the size from which a block of rows or a snapshot is worth tables of its own.
	// It is also the size of a snapshot's frames. The default is 256 KiB.
	BulkBytes int
	Logger    *slog.Logger
	// Disk is the tree's, and may be nil.
	Disk *diskspace.Disk
	// Scale is the tree's, and only for models.
	Scale int64
	// DiskDelay and DiskReads make a table.SlowDisk, and are only for benchmarks.
	DiskDelay time.Duration
	DiskReads int
}

func (o Options) withDefaults() Options {
	o.CacheBytes = cmp.Or(o.CacheBytes, 512<<20)
	o.MemTableBytes = max(cmp.Or(o.MemTableBytes, 64<<20), 32<<10)
	o.BulkBytes = cmp.Or(o.BulkBytes, 256<<10)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

func (o Options) tree() lsm.Options {
	return lsm.Options{
		FS: o.FS, Dir: o.Dir, Disk: o.Disk, Logger: o.Logger, Scale: o.Scale,
		CacheBytes: o.CacheBytes, BufferBytes: o.MemTableBytes, SlowDisk: table.NewSlowDisk(o.DiskDelay, o.DiskReads),
	}
}

// Engine is one store's data.
type Engine struct {
	opts      Options
	db        *lsm.DB
	newest    *newestCache
	dead      deadSpans
	deletions deletions
	treeGets  atomic.Uint64
}

// Open opens or creates the engine in o.Dir.
func Open(o Options) (*Engine, error) {
	e := &Engine{opts: o.withDefaults()}
	var err error
	if e.db, err = lsm.Open(e.opts.tree()); err != nil {
		return nil, diskError("opening the store in "+o.Dir, err)
	}
	newest := e.opts.newestBytes(e.db.Metrics().TableBytes)
	e.db.ShrinkCache(newest)
	if e.newest, err = newNewestCache(newest, e.opts.CacheBytes/2); err != nil {
		return nil, diskError("making the cache", errors.Join(err, e.db.Close()))
	}
	e.db.WatchSize(e.redivider(newest))
	e.recallDeadSpans()
	return e, nil
}

// Migrate makes an engine of what the first release left in o.Dir. It may be run again, and must be after an error.
func Migrate(o Options) error {
	return diskError("migrating the store in "+o.Dir, storev2.Migrate(o.withDefaults().tree()))
}

// Close flushes and closes the engine. All other calls must have returned, and all Views be closed.
func (e *Engine) Close() error {
	e.deletions.closing.Store(true)
	e.deletions.done.Wait()
	return errors.Join(diskError("closing the store", e.db.Close()), e.newest.close())
}

// Flush makes everything committed before the call durable.
func (e *Engine) Flush() error { return diskError("flushing the store", e.db.Flush()) }

// FlushTrouble is the tree's.
func (e *Engine) FlushTrouble() error { return e.db.FlushTrouble() }

// Settle is the tree's.
func (e *Engine) Settle() error { return e.db.Settle() }

// Stuck is the tree's.
func (e *Engine) Stuck() bool { return e.db.Stuck() }

// Persevere is the tree's.
func (e *Engine) Persevere(ctx context.Context) { e.db.Persevere(ctx) }

// Warm is the tree's.
func (e *Engine) Warm(ctx context.Context) error {
	return diskError("reading the indexes", e.db.Warm(ctx))
}

// DiskWaits is the tree's.
func (e *Engine) DiskWaits() int { return e.db.DiskWaits() }

// RowCacheCounts returns how many gets have found their key among the newest versions, and how many the tree has answered.
func (e *Engine) RowCacheCounts() (hits, misses uint64) { return e.newest.hits(), e.treeGets.Load() }

// Metrics measures the tree.
func (e *Engine) Metrics() lsm.Metrics { return e.db.Metrics() }

// diskError gives an error from the tree or the file system its code. It returns nil for nil.
func diskError(doing string, err error) error {
	if err == nil || errors.Is(err, ErrWouldWait) {
		return err
	}
	if _, coded := errors.AsType[*api.Error](err); coded {
		return err
	}
	switch {
	case errors.Is(err, lsm.ErrDamaged):
		return api.Errorf(api.Code_DAMAGED, "%s: %v; see 'waybill status'", doing, err)
	case errors.Is(err, syscall.ENOSPC):
		return api.Errorf(api.Code_DISK_FULL, "%s: %v; free some space on this node's disk", doing, err)
	default:
		return fmt.Errorf("%w: %w", api.Errorf(api.Code_INTERNAL, "%s", doing), err)
	}
}
