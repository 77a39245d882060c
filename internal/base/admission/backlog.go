package admission

import (
	"runtime"
	"time"
)

// Order is how a sender treats the new calls that find no credit. Each is more drastic than the one before.
type Order uint8

const (
	// OldestFirst is fair, and right for callers that each wait for their answer. They just slow down.
	OldestFirst Order = iota
	// NewestFirst is for a backlog that a burst or an outage has left. It is worked off with what the node has
	// to spare, and makes no later call late.
	NewestFirst
	// Shedding is for calls that keep coming faster than credit does. Those without it fail at once, so that
	// the sender's memory stays flat and the others are in time.
	Shedding
)

// Flow is what a sender's windows have done in some time.
type Flow struct {
	// Added counts the calls that found no credit, and Taken those that were sent after waiting.
	Added, Taken int
	// Sent counts all new work that was sent.
	Sent int
	// Waiting calls are there now. Begun of them are of work that has begun.
	Waiting, Begun int
	// Recent of them are in queues that have been empty in this time.
	Recent int
	// Left counts the calls whose callers gave up while they were the oldest.
	Left int
	// HeldBack says that calls had credit, but not the leave of the sender's own process.
	HeldBack bool
}

// Plus adds up two windows.
func (f Flow) Plus(g Flow) Flow {
	return Flow{f.Added + g.Added, f.Taken + g.Taken, f.Sent + g.Sent, f.Waiting + g.Waiting, f.Begun + g.Begun, f.Recent + g.Recent, f.Left + g.Left, f.HeldBack || g.HeldBack}
}

func (f Flow) growth() int { return f.Added - f.Taken }

const (
	// A backlog is judged by its last few steps. They go by the clock, since a sender that is behind ticks late.
	steps    = 4
	stepTime = 500 * time.Millisecond
	// Its length is steady if it changes by less than one call for each steadyShare that are sent, give or take a few.
	steadyShare = 16
	// It is shed once it has grown in every step, by smallBacklog in all or to largeBacklog.
	smallBacklog = 64
	largeBacklog = 1024
	// Callers that come straight back when they fail look just like a load that lasts. So after this many
	// steps, shedding stops until the backlog has proved again that it grows.
	sheddingSteps = 60
	// A failover makes a backlog grow for seconds, so none is shed until graceSteps after the last sign of one.
	// Signs that go on for longestGrace count no more, or one lost range would leave the sender defenceless.
	graceSteps   = 20
	longestGrace = 60
	// Nor do they once the process is behind with so many calls for each core. Their goroutines slow it too much to catch up.
	crowdPerCore = 64 << 10
)

// Backlog picks a sender's Order from how its waiting calls come and go. Their number alone says nothing: ten
// thousand callers that each wait for their answer make a long queue, but one that never grows.
// The zero Backlog is ready. It has no lock and no clock.
type Backlog struct {
	order   Order
	stepped time.Duration
	current Flow
	last    [steps]Flow
	// shedding and steadied are in steps.
	shedding, steadied int
	// grace is the steps that are left of it, and graced how many it has lasted.
	grace, graced int
	// young is the steps until the backlog will have stood for all that it is judged by.
	young int
}

// NoteFailover is told that a range has lost its holder.
func (b *Backlog) NoteFailover() { b.grace = graceSteps }

// excused counts a step, and reports whether a failover may be why the backlog grows.
func (b *Backlog) excused() bool {
	if b.grace == 0 {
		b.graced = 0
		return false
	}
	b.grace--
	b.graced++
	return b.graced <= longestGrace
}

// Order returns the order now.
func (b *Backlog) Order() Order { return b.order }

// Stuck reports whether begun work is piling up too, so that no transaction should begin.
func (b *Backlog) Stuck() bool { return b.order == Shedding && b.current.Begun > smallBacklog }

// Tick is told, about ten times a second, what the sender's windows have done. now is a monotonic clock.
func (b *Backlog) Tick(now time.Duration, flow Flow) {
	if flow.Recent > 0 && flow.Recent == flow.Waiting {
		b.young = steps
	}
	b.current.Waiting, b.current.Begun, b.current.Recent = 0, 0, 0
	b.current = b.current.Plus(flow)
	if now-b.stepped >= stepTime {
		b.stepped = now
		b.step(b.current)
		b.current = Flow{Waiting: flow.Waiting, Begun: flow.Begun}
	}
}

func (b *Backlog) step(latest Flow) {
	swamped := latest.HeldBack && latest.Waiting > crowdPerCore*runtime.GOMAXPROCS(0)
	excused := b.excused() && !swamped
	b.young = max(b.young-1, 0)
	if b.order == Shedding {
		b.shedding++
		if b.shedding < sheddingSteps && (latest.growth() > latest.Sent/steadyShare || latest.Begun > smallBacklog) {
			return
		}
		b.last, b.shedding, b.steadied, b.order = [steps]Flow{}, 0, 0, NewestFirst
		return
	}
	copy(b.last[:], b.last[1:])
	b.last[steps-1] = latest
	// Bursts that are each worked off can leave more calls waiting at every step, by where the steps fall.
	total, growing := Flow{}, b.young == 0
	for _, f := range b.last {
		// With nothing sent for lack of credit, the node is away rather than overloaded.
		total, growing = total.Plus(f), growing && (f.Sent > 0 || f.HeldBack) && f.growth() > f.Sent/steadyShare
	}
	steady := total.Sent / steadyShare
	if b.order == OldestFirst {
		steady += 2 // A small sender drains its backlog by only a few, so these count only against the change.
	}
	switch growth := total.growth(); {
	case growing && !excused && (growth > smallBacklog+2*total.Sent/steadyShare || latest.Waiting > largeBacklog):
		b.order = Shedding
	case latest.HeldBack && latest.Left > max(largeBacklog, latest.Sent/steadyShare):
		// The process cannot work its backlog off in time. Calls that run out take the cores from new ones, which then wait and run out too.
		b.order = Shedding
	case max(growth, -growth) > steady:
		b.order, b.steadied = NewestFirst, 0
	case latest.Waiting > 0 && (excused || b.steadied < steps):
		b.steadied++ // A backlog that is barely being worked off often looks steady for a moment.
	default:
		b.order = OldestFirst
	}
}
