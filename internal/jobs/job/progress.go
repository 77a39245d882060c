package job

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
)

const (
	// A job is called stalled once its attempts have failed for failingFor, or it has shown no sign of progress for silentFor.
	failingFor, silentFor = 10 * time.Second, 25 * time.Second
	// failureLasts is how long a failure counts. It covers an attempt at storage that hangs.
	failureLasts = 45 * time.Second
)

// tracker knows how far one owner has taken its job, and whether it still moves. It is the retry.Watcher of the job's work.
type tracker struct {
	mu       sync.Mutex
	reported *api.Progress
	// furthest is the most that was done in each phase. A job that keeps starting over gets no further.
	furthest map[string]uint64
	moved    time.Time
	// failure is the last of a series, which lasted from failedFirst to failedLast.
	failure                 error
	failedFirst, failedLast time.Time
}

func newTracker() *tracker { return &tracker{furthest: map[string]uint64{}, moved: time.Now()} }

// Report notes how far the job has come. Users see it within a second. It is safe for concurrent use.
func (h *Handle) Report(phase string, done, total uint64, unit string) {
	t := h.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reported.GetPhase() != phase || t.reported.GetDone() != done {
		t.moved = time.Now()
	}
	t.reported = &api.Progress{Phase: phase, Done: done, Total: total, Unit: unit}
	if most, reached := t.furthest[phase]; !reached || done > most {
		t.furthest[phase], t.failure = done, nil
	}
}

// endRound forgets all but the present phase.
func (t *tracker) endRound() {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.furthest)
	t.moved, t.failure = time.Now(), nil
}

func (t *tracker) Failed(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.failing() {
		t.failedFirst = time.Now()
	}
	t.failure, t.failedLast = err, time.Now()
}

func (t *tracker) Recovered() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failure = nil
}

func (t *tracker) Moved() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.moved = time.Now()
}

func (t *tracker) failing() bool { return t.failure != nil && time.Since(t.failedLast) < failureLasts }

// silence returns for how long the job has given no sign.
func (t *tracker) silence() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(time.Since(t.moved), time.Since(t.failedLast))
}

// progress returns what users see, which may be nil.
func (t *tracker) progress() *api.Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	stalled := cmp.Or(t.reported.CloneVT(), new(api.Progress))
	switch silent := time.Since(t.moved); {
	case t.failing() && (t.failedLast.Sub(t.failedFirst) >= failingFor || silent >= silentFor):
		stalled.StalledFor = int64(max(time.Since(t.failedFirst), silent))
		stalled.LastError = &api.Error{Code: api.AsError(t.failure).Code, Message: printable(t.failure.Error())}
	case silent >= silentFor:
		stalled.StalledFor = int64(silent)
	default:
		return t.reported
	}
	return stalled
}
