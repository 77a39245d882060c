package lsm

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
)

// A buffer of at least idleBytes is flushed once it has hardly grown for idleTime, to give its memory back.
const idleTime = 10 * time.Second

func (db *DB) idleBytes() int64 { return db.opts.BufferBytes / 16 }

var afterFailure = retry.Policy{First: 100 * time.Millisecond, Max: 5 * time.Second}

// flushRequest is a call of Flush or Replace. Those that wait together share a flush.
type flushRequest struct {
	spans  []span.Span
	tables *Builder
	batch  *Batch
	done   chan error
	// applied says that the tree has the change, though perhaps not durably.
	applied bool
}

// Flush makes everything before the call durable.
func (db *DB) Flush() error { return db.Replace(nil, &Builder{}, &Batch{}) }

// Replace removes all entries in the spans, puts there what the builder's tables have in them, and applies the batch,
// which must write elsewhere. It does so atomically and durably, after all earlier writes. After an error, all of
// that may have been done or none. See Persevere.
func (db *DB) Replace(spans []span.Span, tables *Builder, b *Batch) error {
	if b.err != nil {
		return b.err
	}
	if err := tables.Finish(); err != nil {
		return err
	}
	request := &flushRequest{tables: tables, batch: b, done: make(chan error, 1)}
	for _, s := range spans {
		request.spans = append(request.spans, span.Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)})
	}
	return db.Patiently(func() error {
		if request.applied {
			request = &flushRequest{tables: &Builder{}, batch: &Batch{}, done: request.done}
		}
		db.mu.Lock()
		db.requests = append(db.requests, request)
		db.mu.Unlock()
		db.wakeFlusher.send()
		return <-request.done
	})
}

// flushSoon brings on a flush of the active buffer, unless one is under way.
func (db *DB) flushSoon() {
	db.mu.Lock()
	defer db.mu.Unlock()
	if len(db.state.Load().frozen) == 0 {
		db.freeze(nil)
		db.wakeFlusher.send()
	}
}

func (db *DB) keepFlushing() {
	complain := rate.Sometimes{Interval: 5 * time.Second}
	var alarm <-chan time.Time
	var sizeAtAlarm int64
	for failures := 0; ; {
		idle := false
		select {
		case <-db.wakeFlusher:
		case <-alarm:
			alarm, idle = nil, db.state.Load().active.Bytes()-sizeAtAlarm < db.idleBytes()/16
		case <-db.closing.Done():
			return
		}
		before := db.state.Load().active
		if err := db.flushRequested(idle, failures > 0); err != nil {
			complain.Do(func() { db.opts.Logger.Error("a flush failed, and will be tried again", "error", err) })
			failures++
			alarm = time.After(afterFailure.Delay(failures))
			continue
		}
		if active := db.state.Load().active; active.Bytes() < db.idleBytes() {
			alarm = nil
		} else if alarm == nil || active != before || failures > 0 {
			alarm, sizeAtAlarm = time.After(idleTime), active.Bytes()
		}
		failures = 0
	}
}

// flushRequested flushes the frozen buffers, and the active one too if anybody waits for that or the tree is idle.
func (db *DB) flushRequested(idle, failedBefore bool) (err error) {
	db.mu.Lock()
	requests := db.requests
	db.requests = nil
	db.mu.Unlock()
	db.trouble.progress()
	giveBack := func() {}
	// Whenever the reserve is lent, others may take it.
	if failedBefore || idle || len(requests) > 0 || len(db.state.Load().frozen) > 0 {
		giveBack = db.spare.Lend(failedBefore && isFull(*db.trouble.failure.Load()))
	}
	if failedBefore {
		// While the disk stays full, each attempt must not leave another frozen buffer for reads to search.
		err = db.flushFrozen(nil)
	}
	if err == nil {
		if len(requests) > 0 || idle {
			db.mu.Lock()
			db.freeze(nil)
			db.mu.Unlock()
		}
		err = db.flushFrozen(requests)
	}
	giveBack()
	db.flushEnded(err)
	for _, request := range requests {
		request.done <- err
	}
	return err
}

// flushFrozen makes a run of the frozen buffers, carries out the requests in the same edit, and saves the tree.
func (db *DB) flushFrozen(requests []*flushRequest) error {
	v := db.Pin()
	defer v.Close()
	last, replaces := buffer.New(0), false
	for _, request := range requests {
		last.Add(request.batch.entries)
		replaces = replaces || len(request.spans) > 0
	}
	frozen := v.state.frozen
	if len(frozen) == 0 && last.Bytes() == 0 && !replaces {
		return db.save()
	}
	hurried := func() bool {
		db.trouble.progress()
		db.mu.Lock()
		defer db.mu.Unlock()
		s := db.state.Load()
		return len(requests)+len(db.requests) > 0 || len(s.frozen) > 1 || s.active.Bytes() > db.opts.BufferBytes/2
	}
	out := db.NewBuilder()
	out.blockBytes, out.folders = db.blockBytesFor(v.state.tree, v.state.frozenBytes(), true), true
	defer out.Discard()
	if err := db.merge(out, newIterator(last, last.End(), frozen, nil, Everything, 0), v.state.heldFrom(0), nil, true, hurried); err != nil {
		return err
	}
	db.edit(len(frozen), func(e *edit) {
		// The edit drops buffers by their number alone.
		if present := db.state.Load().frozen; !slices.Equal(frozen, present[len(present)-len(frozen):]) {
			panic("a flush would drop buffers that it never saw")
		}
		e.put(e.addRun(), Everything, out.take())
		for _, request := range requests {
			e.replace(request.spans, request.tables.take())
			request.applied = true
		}
	})
	db.flushes.Add(1)
	return db.save()
}

// replace empties some spans, and fills them in the lowest level.
func (e *edit) replace(spans []span.Span, with []slice) {
	e.adopt(with)
	if len(with) > 0 {
		e.db.ingests.Add(1)
	}
	for _, s := range spans {
		for i := range e.runs {
			e.cut(&e.runs[i], s)
		}
		e.put(e.bottom(), s, with)
	}
}
