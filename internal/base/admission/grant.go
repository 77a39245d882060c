package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An idle node lets its senders send it burstPerCore calls at once, for each of its cores.
	burstPerCore = 512
	// From this load on, the node counts as loaded. So bulk gives way before clients' credit is cut.
	loadedFrom = 0.6
)

// grantor runs a regulator on the clock, for as long as there is work. Callers take none of its locks.
type grantor struct {
	meters  [queues]meter
	credit  atomic.Uint32
	busiest atomic.Uint32
	timing  atomic.Bool
	// setLoad is told the load after each period.
	setLoad func(float64)

	mu        sync.Mutex
	regulator regulator
	began     time.Time
}

// Credit returns what each sender is granted now.
func (g *grantor) Credit() Credit { return Credit(g.credit.Load()) }

// AddSender counts one more sender, until remove is called.
func (g *grantor) AddSender() (remove func()) {
	g.addSenders(1)
	return func() { g.addSenders(-1) }
}

func (g *grantor) addSenders(n int) {
	g.mu.Lock()
	g.regulator.addSenders(n)
	g.credit.Store(uint32(g.regulator.credit()))
	g.mu.Unlock()
	g.keepTime()
}

// NoteUse is told how many calls a sender has in flight.
func (g *grantor) NoteUse(calls uint32) {
	if calls > g.busiest.Load() {
		g.busiest.Store(calls) // a race loses one report of many
		g.keepTime()
	}
}

// Entry is work that is in a queue.
type Entry struct {
	queue  Queue
	period uint32
}

// Enter counts work into a queue. It must Leave.
func (g *grantor) Enter(q Queue) Entry {
	e := Entry{q, g.meters[q].enter()}
	g.keepTime()
	return e
}

// Leave counts work out of a queue. If it was served, the time that it took counts towards the load.
func (g *grantor) Leave(e Entry, took time.Duration, served bool) {
	g.meters[e.queue].leave(e.period)
	if served {
		g.meters[e.queue].add(took)
	}
}

func (g *grantor) keepTime() {
	if g.timing.Load() || g.timing.Swap(true) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.began = time.Now()
	time.AfterFunc(period, g.endPeriod)
}

func (g *grantor) endPeriod() {
	var samples [queues]sample
	for q := range samples {
		samples[q] = g.meters[q].take()
	}
	g.mu.Lock()
	r := &g.regulator
	r.endPeriod(time.Since(g.began), samples, int(g.busiest.Swap(0)))
	g.credit.Store(uint32(r.credit()))
	load, resting := r.load, r.resting()
	g.mu.Unlock()
	g.setLoad(load)
	g.timing.Store(false)
	if !resting {
		g.keepTime()
	}
}
