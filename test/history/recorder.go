package history

import (
	"slices"
	"sync"
	"time"
)

// Recorder builds a Record from many goroutines. Each Op belongs to the goroutine that began it.
type Recorder struct {
	start time.Time

	mu     sync.Mutex
	record Record
	last   time.Duration
	// badClocks is kept apart from the record, since a period may end while that is being checked.
	badClocks []Period
	// waiting has the start of each Wait that has not ended.
	waiting map[time.Duration]bool
}

// briefWait is less than any Calm's bound.
const briefWait = 100 * time.Millisecond

// leastLeap keeps out the noise from reading two clocks in turn.
const leastLeap = 10 * time.Millisecond

// NewRecorder returns a Recorder whose time starts now.
func NewRecorder() *Recorder {
	start := time.Now()
	return &Recorder{start: start, waiting: map[time.Duration]bool{}, record: Record{Start: uint64(start.UnixNano())}}
}

// Time returns the record's time. No two calls return the same, so that order shows even on a
// simulated clock that stands still.
func (r *Recorder) Time() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	return r.advance(now.Sub(r.start), time.Duration(now.UnixNano()-r.start.UnixNano()))
}

// advance takes how far the monotonic clock and the wall clock have come since the start.
func (r *Recorder) advance(monotonic, wall time.Duration) time.Duration {
	r.last = max(r.last+1, monotonic)
	if (wall - r.record.sinceStart(r.last)).Abs() > leastLeap {
		r.record.Leaps = append(r.record.Leaps, Leap{r.last, wall - r.last})
	}
	return r.last
}

// Begin adds an Op that is about to be sent.
func (r *Recorder) Begin(kind Kind, name string) *Op {
	op := &Op{Kind: kind, Name: name, Call: r.Time(), Reply: Reply{Outcome: Unknown}}
	r.mu.Lock()
	defer r.mu.Unlock()
	op.ID = len(r.record.Ops)
	r.record.Ops = append(r.record.Ops, op)
	return op
}

// End notes the answer that has just come.
func (r *Recorder) End(op *Op, reply Reply) {
	op.Late = op.Return != 0
	op.Reply, op.Return = reply, r.Time()
}

// BadClocks notes that the nodes' clocks are about to go past the documented bound. Call the result
// once they, and all timestamps taken from them, are within it again.
func (r *Recorder) BadClocks() (over func()) {
	from := r.Time()
	r.mu.Lock()
	defer r.mu.Unlock()
	i := len(r.badClocks)
	r.badClocks = append(r.badClocks, Period{from, never})
	return func() {
		to := r.Time()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.badClocks[i].To = to
	}
}

// Wait notes that a caller begins to wait. Call the result once it has its answer, or has given up.
func (r *Recorder) Wait(name string) (over func()) {
	from := r.Time()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting[from] = true
	return func() {
		to := r.Time()
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.waiting[from] && to-from > briefWait {
			r.record.Waits = append(r.record.Waits, Wait{name, Period{from, to}})
		}
		delete(r.waiting, from)
	}
}

// WaitsSince reports whether a caller has been waiting since t or before.
func (r *Recorder) WaitsSince(t time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for from := range r.waiting {
		if from <= t {
			return true
		}
	}
	return false
}

// Calm notes that no call may take longer than bound, until the result is called.
func (r *Recorder) Calm(bound time.Duration) (over func()) {
	from := r.Time()
	return func() {
		to := r.Time()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.record.Calms = append(r.record.Calms, Calm{Period{from, to}, bound})
	}
}

// Record returns the record. Use it only while no Op is under way.
func (r *Recorder) Record() *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.BadClocks = slices.Clone(r.badClocks)
	return &r.record
}
