// Package reactor runs a node's data path on as few threads as will do.
//
// Waking a thread costs as much as serving a dozen requests, and Go wakes one for nearly every goroutine that becomes runnable.
// So a reactor has no goroutine for each socket or queue. One runner asks the kernel which sockets have bytes, and
// runs their tasks, and the tasks that those wake, each to its end. Another runner starts only when tasks wait too long.
package reactor

import (
	"container/heap"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
)

const (
	// A task that has waited for lateAfter, or a runner that has been in one for so long, calls for another runner.
	// So does a queue that would take a lone runner so long.
	lateAfter = time.Millisecond
	// hurriedAfter takes its place during a [Reactor.Hurry]. It is about what waking a thread takes.
	hurriedAfter = 100 * time.Microsecond
	// The time that a task takes is averaged over about averagedTasks.
	averagedTasks = 64
	// watchEvery is how often a reactor that is in use looks whether all its runners are held up.
	watchEvery = 10 * time.Millisecond
	// A runner may keep its thread and its processor while it sleeps for up to longestNap. Go's monitor does not rest meanwhile.
	longestNap = 4 * time.Millisecond
	// With fewer processors than napCores, other goroutines would wait for those.
	napCores = 4
	// A runner gives them up after yieldEvery. The monitor would take them after 10 ms, and then poll for a while, which costs far more.
	yieldEvery = 6 * time.Millisecond
	// A runner that has tasks still looks at the sockets this often.
	lookEvery = 250 * time.Microsecond
	never     = time.Duration(math.MaxInt64)
)

// Reactor runs tasks in the order in which they were woken. It is safe for concurrent use. With no socket and no task
// to run it has no goroutine and no file, so it need not be closed.
type Reactor struct {
	began time.Time
	cores int
	// wait is how long the last task to start had waited.
	wait         atomic.Int64
	hurriedUntil atomic.Int64

	mu      sync.Mutex
	ready   queues
	timers  timers
	runners []*runner
	// sleeper is the runner that waits for the sockets, if any, until sleepsUntil.
	sleeper     *runner
	sleepsUntil time.Duration
	poller      *poller
	sockets     map[int32]*Conn
	looked      time.Duration
	taskTime    time.Duration
	// alarm calls watch at alarmAt.
	alarm   *time.Timer
	alarmAt time.Duration
	// used says that a task has run since the last watch.
	used bool
	// rest holds until restUntil.
	rest      Rest
	restUntil time.Duration
}

// A runner is a goroutine that runs tasks.
type runner struct {
	// since is when it began its task, or never if it is in none.
	since   time.Duration
	yielded time.Duration
	// parked says that its last sleep was in Go's scheduler, and no nap.
	parked bool
	events events
}

// New returns a reactor.
func New() *Reactor {
	return &Reactor{began: time.Now(), cores: cores.Available(), sockets: map[int32]*Conn{}, alarmAt: never}
}

func (r *Reactor) now() time.Duration { return time.Since(r.began) }

// Wait returns how long tasks wait for a runner at present.
func (r *Reactor) Wait() time.Duration { return time.Duration(r.wait.Load()) }

// Hurry has further runners join much sooner for some time. That spends CPU to shorten each task's wait.
func (r *Reactor) Hurry(d time.Duration) { r.hurriedUntil.Store(int64(r.now() + d)) }

func (r *Reactor) hurried(now time.Duration) bool { return int64(now) < r.hurriedUntil.Load() }

func (r *Reactor) patience(now time.Duration) time.Duration {
	if r.hurried(now) {
		return hurriedAfter
	}
	return lateAfter
}

// attended reports whether some runner is about to look for its next task.
func (r *Reactor) attended(now time.Duration) bool {
	return slices.ContainsFunc(r.runners, func(w *runner) bool { return w != r.sleeper && w.since > now-r.patience(now) })
}

// call gets one more runner to work, unless there are most already.
func (r *Reactor) call(now time.Duration, most int) {
	switch {
	case r.sleeper != nil:
		r.ring()
	case len(r.runners) < most:
		w := &runner{since: never, yielded: now}
		r.runners = append(r.runners, w)
		go r.run(w)
	}
}

func (r *Reactor) ring() {
	if r.sleepsUntil != 0 {
		r.sleepsUntil = 0
		r.poller.ring()
	}
}

// stackBytes is about how deep tasks go.
const stackBytes = 16 << 10

// growStack makes room for that at once. Go would copy the stack three times on the way, with all the frames that it has by then.
//
//go:noinline
func growStack(i int) byte {
	var frame [stackBytes]byte
	return frame[i]
}

func (r *Reactor) run(w *runner) {
	growStack(0)
	r.mu.Lock()
	for t := r.next(w); t != nil; t = r.next(w) {
		r.mu.Unlock()
		w.yield(w.since)
		t.run()
		r.mu.Lock()
		now := r.now()
		// One that has waited for the disk says little of the next.
		r.taskTime += (min(now-w.since, lateAfter) - r.taskTime) / averagedTasks
		w.since, t.running = never, false
		if t.woken {
			r.ready.push(t, now)
		}
	}
	r.runners = slices.DeleteFunc(r.runners, func(other *runner) bool { return other == w })
	if len(r.runners) == 0 {
		r.wait.Store(0)
		r.setAlarm(r.timers.next())
		if r.poller != nil {
			r.poller.close()
			r.poller = nil
		}
	} else if r.sleeper != nil && r.timers.next() < r.sleepsUntil {
		r.ring()
	}
	r.mu.Unlock()
}

func (w *runner) yield(now time.Duration) {
	if now-w.yielded > yieldEvery {
		w.yielded = now
		if !w.parked {
			runtime.Gosched()
		}
	}
}

// next waits for a runner's next task. It returns nil if the runner is not needed.
func (r *Reactor) next(w *runner) *Task {
	for {
		now := r.now()
		r.wakeDue(now)
		switch polls := len(r.sockets) > 0 && r.sleeper == nil; {
		case r.ready.empty() && !polls:
			return nil
		case r.ready.empty():
			r.wait.Store(0)
			r.sleeper, r.sleepsUntil = w, r.timers.next()
			r.poll(w, r.sleepsUntil-now, r.resting(now))
		case polls && now-r.looked > lookEvery:
			r.looked = now
			r.poll(w, 0, Asleep)
		default:
			return r.pop(w, now)
		}
	}
}

// awake counts the runners that are at work.
func (r *Reactor) awake() (n int) {
	for _, w := range r.runners {
		if w != r.sleeper {
			n++
		}
	}
	return n
}

func (r *Reactor) poll(w *runner, patience time.Duration, rest Rest) {
	p := r.poller
	r.mu.Unlock()
	ready := p.wait(w, patience, r.cores >= napCores, rest)
	r.mu.Lock()
	r.looked = r.now()
	if r.sleeper == w {
		r.sleeper = nil
	}
	for _, e := range ready {
		if c := r.sockets[e.fd]; c != nil {
			c.notify(e, r.looked)
		} else if r.sleeper != nil && r.sleepsUntil == 0 {
			p.ring() // This runner has taken a ring that was meant for the other.
		}
	}
}

func (r *Reactor) wakeDue(now time.Duration) {
	for r.timers.next() <= now {
		heap.Pop(&r.timers).(*Task).wake(now)
	}
}

func (r *Reactor) pop(w *runner, now time.Duration) *Task {
	t := r.ready.pop()
	t.woken, t.running, w.since, r.used = false, true, now, true
	r.wait.Store(int64(now - t.queuedAt))
	// Each further runner takes a longer wait, so that one burst does not call them all.
	awake := r.awake()
	late, long := now-r.ready.since() > r.patience(now)*time.Duration(awake), time.Duration(r.ready.count)*r.taskTime > lateAfter
	if late || long && awake == 1 {
		r.call(now, r.cores)
	}
	r.setAlarm(now + watchEvery)
	return t
}

func (r *Reactor) setAlarm(at time.Duration) {
	if at >= r.alarmAt {
		return
	}
	r.alarmAt = at
	if r.alarm == nil {
		r.alarm = time.AfterFunc(at-r.now(), r.watch)
	} else {
		r.alarm.Reset(at - r.now())
	}
}

// watch keeps the timers while there is no runner. It also starts one if all are held up, however many those are,
// so a task that waits for the disk stops no other for long.
func (r *Reactor) watch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, next := r.now(), never
	r.wakeDue(now)
	if !r.attended(now) && (!r.ready.empty() || len(r.sockets) > 0 && r.sleeper == nil) {
		r.call(now, math.MaxInt)
	}
	if r.sleeper == nil && !r.attended(now) {
		next = r.timers.next()
	}
	if len(r.runners) > 1 || len(r.runners) == 1 && (r.used || r.sleeper == nil) {
		next = min(next, now+watchEvery)
	}
	r.used, r.alarmAt = false, never
	r.setAlarm(next)
}
