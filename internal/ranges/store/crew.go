package store

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/reactor"
)

var loopsParted = probe.New("loops_worked_apart")

const (
	// Events have waited for longer than a beat behind an iteration that takes longIteration.
	longIteration = 4 * time.Millisecond
	// The loops then work apart until none has taken so long for apartTime.
	apartTime = 50 * time.Millisecond
)

// crew runs a store's loops as one for as long as one thread keeps up with them. Apart, they cut each peer's packet into
// smaller batches, and take the log, the write buffer and their cache lines from each other.
type crew struct {
	// task runs all the loops.
	task  *reactor.Task
	mono  func() time.Duration
	apart atomic.Bool
	// strained is when the last long iteration ended.
	strained atomic.Int64
}

func (c *crew) init(s *Store) {
	c.mono = s.env.Mono
	c.task = s.cfg.Reactor.NewTask(reactor.Replication, func() { c.run(s.loops...) })
}

// run is one iteration of those of the loops that no other task has.
func (c *crew) run(loops ...*loop) {
	free, drivers := make([]*loop, 0, maxLoops), make([]*driver, 0, maxLoops)
	for _, l := range loops {
		select {
		case d := <-l.driver:
			free, drivers = append(free, l), append(drivers, d)
		default:
		}
	}
	if len(free) == 0 {
		return
	}
	began := c.mono()
	drivers[0].drive(free...)
	c.note(began, c.mono())
	for i, l := range free {
		l.release(drivers[i], began)
	}
}

// note is told of each iteration.
func (c *crew) note(began, ended time.Duration) {
	switch {
	case ended-began >= longIteration:
		loopsParted.Hit()
		c.strained.Store(int64(ended))
		c.apart.Store(true)
	case c.apart.Load() && ended-time.Duration(c.strained.Load()) >= apartTime:
		c.apart.Store(false)
	}
}
