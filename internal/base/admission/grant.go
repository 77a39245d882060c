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
	credits [Lanes]atomic.Uint32
	busiest [Lanes]atomic.Int32
	timing  atomic.Bool
	// setLoad is told the load after each period.
	setLoad func(float64)

	mu        sync.Mutex
	regulator regulator
	began     time.Time
}

// Credits returns what each sender is granted now.
func (g *grantor) Credits() Credits {
	return Credits{Writes: Credit(g.credits[Writes].Load()), Reads: Credit(g.credits[Reads].Load())}
}

// publish needs g.mu.
func (g *grantor) publish() {
	for l, credit := range g.regulator.credits() {
		g.credits[l].Store(uint32(credit))
	}
}

// AddSender counts one more sender, until remove is called.
func (g *grantor) AddSender() (remove func()) {
	g.addSenders(1)
	return func() { g.addSenders(-1) }
}

func (g *grantor) addSenders(n int) {
	g.mu.Lock()
	g.regulator.addSenders(n)
	g.publish()
	g.mu.Unlock()
	g.keepTime()
}

// NoteUse is told how many calls a sender has in flight.
func (g *grantor) NoteUse(inFlight Weights) {
	for l, calls := range inFlight {
		if calls > g.busiest[l].Load() {
			g.busiest[l].Store(calls) // a race loses one report of many
			g.keepTime()
		}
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
	r.endPeriod(time.Since(g.began), samples, Weights{Writes: g.busiest[Writes].Swap(0), Reads: g.busiest[Reads].Swap(0)})
	g.publish()
	load, resting := r.load, r.resting()
	g.mu.Unlock()
	g.setLoad(load)
	g.timing.Store(false)
	if !resting {
		g.keepTime()
	}
}
