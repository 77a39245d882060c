package reactor

import (
	"container/heap"
	"time"
)

// Task is a function that a reactor runs whenever it has been woken, and never twice at once. It should not wait.
// If it does, it holds up the others for a few milliseconds.
type Task struct {
	reactor *Reactor
	class   Class
	run     func()

	// The reactor's lock guards the rest.
	woken, running bool
	next           *Task
	queuedAt, due  time.Duration
	// timer is its place among the timers, counted from one.
	timer int
}

// NewTask returns a task that has yet to be woken.
func (r *Reactor) NewTask(class Class, run func()) *Task {
	return &Task{reactor: r, class: class, run: run}
}

// Wake has the task run once more from its start, after those that are waiting.
func (t *Task) Wake() {
	r := t.reactor
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.woken {
		return
	}
	now := r.now()
	t.wake(now)
	if !t.running && !r.attended(now) {
		r.call(now, r.cores)
	}
}

func (t *Task) wake(now time.Duration) {
	if !t.woken && !t.running {
		t.reactor.ready.push(t, now)
	}
	t.woken = true
}

// WakeAfter wakes the task after a time, unless an earlier call will do so sooner.
func (t *Task) WakeAfter(wait time.Duration) {
	if wait <= 0 {
		t.Wake()
		return
	}
	r := t.reactor
	r.mu.Lock()
	defer r.mu.Unlock()
	switch due := r.now() + wait; {
	case t.timer == 0:
		t.due = due
		heap.Push(&r.timers, t)
	case due < t.due:
		t.due = due
		heap.Fix(&r.timers, t.timer-1)
	}
	if len(r.runners) == 0 {
		r.setAlarm(t.due)
	} else if r.sleeper != nil && t.due < r.sleepsUntil {
		r.ring()
	}
}

// StopTimer undoes WakeAfter, unless its time has come.
func (t *Task) StopTimer() {
	r := t.reactor
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.timer != 0 {
		heap.Remove(&r.timers, t.timer-1)
	}
}

// timers is a heap of tasks, by when they are due. Go's own would each wake a thread, and only in whole milliseconds.
type timers []*Task

func (h *timers) next() time.Duration {
	if len(*h) == 0 {
		return never
	}
	return (*h)[0].due
}

func (h *timers) Len() int           { return len(*h) }
func (h *timers) Less(i, j int) bool { return (*h)[i].due < (*h)[j].due }

func (h *timers) Swap(i, j int) {
	all := *h
	all[i], all[j] = all[j], all[i]
	all[i].timer, all[j].timer = i+1, j+1
}

func (h *timers) Push(task any) {
	*h = append(*h, task.(*Task))
	task.(*Task).timer = len(*h)
}

func (h *timers) Pop() any {
	all, last := *h, len(*h)-1
	t := all[last]
	*h, all[last], t.timer = all[:last], nil, 0
	return t
}
