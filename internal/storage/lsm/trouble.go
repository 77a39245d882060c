package lsm

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// hungTime is how long a flush may wait for the disk in one place before it counts as hung.
const hungTime = 5 * time.Second

var errHung = fmt.Errorf("a flush has been waiting for the disk for over %v", hungTime)

// trouble is what is known of a disk that does not take flushes.
type trouble struct {
	// failure is the last flush's error, if it had one.
	failure atomic.Pointer[error]
	// moved is when the flush that is under way last got further. It is nil between flushes.
	moved atomic.Pointer[time.Time]
	// waiting counts the writers that wait for a flush.
	waiting  atomic.Int32
	patience atomic.Pointer[context.Context]
	// repeating counts the other writes that have failed and are being repeated, and repeated is the last such error.
	repeating atomic.Int32
	repeated  atomic.Pointer[error]
}

func (t *trouble) progress() { t.moved.Store(new(time.Now())) }

func (t *trouble) gaveUp() bool {
	ctx := t.patience.Load()
	return ctx != nil && (*ctx).Err() != nil
}

func (db *DB) flushEnded(err error) {
	db.trouble.moved.Store(nil)
	if err == nil {
		db.trouble.failure.Store(nil)
	} else {
		db.trouble.failure.Store(&err)
		db.wakeWriters()
	}
}

func (db *DB) wakeWriters() {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.roomy.Broadcast()
}

// FlushTrouble says why nothing can be made durable at present, or is nil.
func (db *DB) FlushTrouble() error {
	if failure := db.trouble.failure.Load(); failure != nil {
		return *failure
	}
	if db.trouble.repeating.Load() > 0 {
		return *db.trouble.repeated.Load()
	}
	if moved := db.trouble.moved.Load(); moved != nil && time.Since(*moved) > hungTime {
		return errHung
	}
	return nil
}

// Stuck reports whether writers wait for a flush that fails or hangs.
func (db *DB) Stuck() bool { return db.trouble.waiting.Load() > 0 && db.FlushTrouble() != nil }

// Persevere makes Flush, Replace and Ingest wait for a disk that is full or failing, as Commit does, where they would
// fail. Once ctx has ended, all of those fail rather than wait.
func (db *DB) Persevere(ctx context.Context) {
	db.trouble.patience.Store(&ctx)
	context.AfterFunc(ctx, db.wakeWriters)
}

// Patiently repeats a write until it succeeds, if the tree perseveres.
func (db *DB) Patiently(write func() error) error {
	err, ctx := write(), db.trouble.patience.Load()
	if err == nil || ctx == nil {
		return err
	}
	db.trouble.repeated.Store(new(err))
	db.trouble.repeating.Add(1)
	defer db.trouble.repeating.Add(-1)
	for failures := 1; err != nil && afterFailure.Wait(*ctx, failures); failures++ {
		err = write()
	}
	return err
}
