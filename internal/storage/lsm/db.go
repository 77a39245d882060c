// Package lsm is a log-structured merge tree of entries, each under a key and a timestamp.
//
// Writes go to a buffer in memory. A flush makes the buffer a sorted run of tables, and compactions merge runs into
// ever larger ones. There is no log: a crash keeps the batches up to some flush. A run is made of slices of
// tables, so a span is removed or replaced by changing their bounds, with no data written. Tables that may be taken
// back wait in separate runs.
//
// Keys are not empty, and sort below 0xff. A DB is safe for concurrent use, and its other types are not.
package lsm

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// ErrDamaged is wrapped by the error of a call that finds a table missing or changed.
var ErrDamaged = table.ErrDamaged

// ErrWouldWait ends a read of a brief View that needs the disk, or a large block.
var ErrWouldWait = table.ErrWouldWait

// Everything holds all keys.
var Everything = span.Span{Start: []byte{}, End: []byte{0xff}}

// Options configures a DB. All but Scale, Disk and SlowDisk are needed.
type Options struct {
	FS vfs.FS
	// Dir is created if missing. Nothing else may use its tables or manifest meanwhile.
	Dir string
	// CacheBytes bounds the pages of the tables' indexes and filters in memory.
	CacheBytes int64
	// BufferBytes is how much is written between flushes. All other sizes follow from it, so a small
	// buffer gives little data the shape of much.
	BufferBytes int64
	// Scale is what a model has divided BufferBytes and its data by. Blocks then keep their size, and tables their number.
	Scale  int64
	Logger *slog.Logger
	// Disk says when space is worth more than work, and has the room with which to free it.
	Disk     *diskspace.Disk
	SlowDisk *table.SlowDisk
	// delayEdits is called before and after each edit, with no lock held, so that tests can let other edits pass.
	delayEdits func()
}

const maxBufferBytes = 512 << 20

// spareName is the file that holds room for a flush.
const spareName = "RESERVE"

// OpenFiles returns the process's limit on open files, and how many of those may be tables: half at most.
func OpenFiles() (limit, tables int) {
	const mostTables = 32 << 10
	allowed := syscall.Rlimit{Cur: mostTables}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &allowed) // fails only for an unknown resource
	limit = int(min(allowed.Cur, math.MaxInt32))
	return limit, min(limit/2, mostTables)
}

// DB is an open tree.
type DB struct {
	// owned says whether any separate run has an owner. Every get asks, and readers keep writing to the state's cache line.
	owned atomic.Bool

	opts  Options
	cache *table.Cache
	state atomic.Pointer[state]
	// lastFile is the highest number that a table has had.
	lastFile atomic.Uint64

	// mu orders writes and changes of state. It is never held while waiting for the disk.
	mu sync.Mutex
	// roomy is signalled when frozen buffers have been flushed.
	roomy    sync.Cond
	requests []*flushRequest
	// retired is the earlier states that may still have readers, and obsolete the tables that only those need.
	retired  []*state
	obsolete []*file

	// editing orders changes of the tree, and comes before mu.
	editing sync.Mutex
	lastRun uint64

	// saving is held across syncs. It is a channel, since simulated time cannot pass while a goroutine waits for a mutex.
	saving chan struct{}
	// saved is the generation of the tree in the manifest.
	saved atomic.Uint64

	// compacting is held for each compaction, as saving is. It guards the descent into each tier and into the lowest
	// level, and sunk, which is where the tiers next sink into that.
	compacting chan struct{}
	descents   [tiers + 1]descent
	sunk       []byte
	// gathered says that the last turn of the young runs went to their slivers.
	gathered bool
	lull     lull
	// survey and complaints are the compactor's own. erasing counts the batches that have had erasures.
	survey     survey
	complaints rate.Sometimes
	erasing    atomic.Uint64
	spare      *diskspace.Spare
	sieves     atomic.Pointer[Sieves]
	// sizeWatcher is nil until WatchSize.
	sizeWatcher atomic.Pointer[func(int64)]
	// rewritable is the most that a new table should hold on this disk.
	rewritable atomic.Int64

	trouble  trouble
	losses   atomic.Pointer[losses]
	scrubbed atomic.Pointer[ScrubProgress]

	flushes, ingests, compacted           atomic.Int64
	wakeFlusher, wakeCompactor, wakeSweep signal
	closing                               context.Context
	stop                                  context.CancelFunc
	workers                               sync.WaitGroup
}

// signal wakes a worker. Those that come while it is busy count as one.
type signal chan struct{}

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open opens or creates the tree in o.Dir.
func Open(o Options) (*DB, error) {
	o.BufferBytes, o.Scale = min(o.BufferBytes, maxBufferBytes), max(o.Scale, 1)
	_, tables := OpenFiles()
	db := &DB{
		opts: o, cache: table.NewCache(o.CacheBytes, tables),
		wakeFlusher: make(signal, 1), wakeCompactor: make(signal, 1), wakeSweep: make(signal, 1),
		saving: make(chan struct{}, 1), compacting: make(chan struct{}, 1),
	}
	db.cache.Slow = o.SlowDisk
	db.roomy.L, db.complaints.Interval = &db.mu, 5*time.Second
	db.spare = o.Disk.Spare(db.path(spareName), uint64(o.BufferBytes))
	db.limitTables()
	t, err := db.recover()
	if err != nil {
		return nil, err
	}
	db.state.Store(&state{active: buffer.New(o.BufferBytes), tree: t})
	db.survey = survey{ended: time.Now(), due: slices.ContainsFunc(t.runs, func(r run) bool { return r.erasures > 0 })}
	db.closing, db.stop = context.WithCancel(context.Background())
	db.workers.Go(db.keepFlushing)
	db.workers.Go(db.keepCompacting)
	db.workers.Go(db.keepSweeping)
	return db, nil
}

// Close flushes and closes the tree. All other calls must have returned, and all Views be closed.
func (db *DB) Close() error {
	err := db.Flush()
	db.stop()
	db.workers.Wait()
	if err == nil {
		// A compaction may have ended since. If this fails, only its work is lost.
		_ = db.save()
	}
	db.sweep()
	for _, f := range db.obsolete {
		f.Close()
	}
	for _, r := range db.state.Load().heldFrom(0) {
		for _, s := range r.slices {
			s.file.Close()
		}
	}
	db.cache.Close()
	return err
}

// ShrinkCache takes so many bytes off CacheBytes, or gives them back if they are negative.
func (db *DB) ShrinkCache(bytes int64) { db.cache.Shrink(bytes) }

// WatchSize has one goroutine tell of the tables' bytes soon after each change, until the tree is closed.
func (db *DB) WatchSize(tell func(tableBytes int64)) { db.sizeWatcher.Store(&tell) }

// Metrics describes a tree.
type Metrics struct {
	// BufferBytes is the memory in write buffers, and TableBytes the disk space in tables.
	BufferBytes, TableBytes int64
	// Runs is how many sorted runs a scan may have to merge.
	Runs int
	// Flushes, Ingests and CompactedBytes count from Open on. A Replace with tables is an ingest too.
	Flushes, Ingests, CompactedBytes int64
	Reads                            table.Reads
}

// Metrics measures the tree.
func (db *DB) Metrics() Metrics {
	s := db.state.Load()
	return Metrics{
		BufferBytes: s.active.Bytes() + s.frozenBytes(), TableBytes: s.fileBytes, Runs: len(s.used),
		Flushes: db.flushes.Load(), Ingests: db.ingests.Load(), CompactedBytes: db.compacted.Load(), Reads: db.cache.Reads(),
	}
}

// DiskWaits returns how many reads wait for the disk now.
func (db *DB) DiskWaits() int { return db.cache.Waiting() }
