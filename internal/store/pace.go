package store

import "time"

const (
	// turnTime is how often a busy loop takes up new events. Each time costs a write to the disk and a
	// packet to each peer, however few entries there are.
	turnTime = time.Millisecond
	// busyEvents is how many events in a paceWindow make a loop busy. One client alone cannot.
	busyEvents = 200
	paceWindow = 25 * time.Millisecond
)

// pace makes a busy loop wait for its events to gather.
type pace struct {
	// next is the earliest time for the next turn, and windowEnd is when to judge the load again.
	next, windowEnd time.Duration
	events          int
	busy            bool
}

// rest returns how long to wait, at the monotonic time now, after handling some events.
func (p *pace) rest(now time.Duration, events int) time.Duration {
	if p.events += events; now >= p.windowEnd {
		p.busy = p.events >= busyEvents && now < p.windowEnd+paceWindow
		p.events, p.windowEnd = 0, now+paceWindow
	}
	if !p.busy {
		return 0
	}
	rest := max(p.next-now, 0)
	p.next = now + rest + turnTime
	return rest
}
