package holder

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// Call is a request and what its earlier tries have found out.
type Call struct {
	Request *wire.Request
	// Done is given the response, once. It must not block.
	Done func(*wire.Response)
	// Host is nil for a call that cannot be parked.
	Host Host
	// Brief says that this try may neither read the disk nor wait for a call that does.
	Brief bool
	// Began is the monotonic time of its first try, and Patience how long it may be parked from then on.
	Began, Patience time.Duration

	// plan is kept for the next try if it took long to make. See planOf.
	plan *txn.Plan
	// party is the call's standing among the range's transactions.
	party txn.Party
	place txn.Waiter
	// queued is how long after Began a locking read took place.
	queued time.Duration
	// met says that it has met another transaction, counted that this has added to the key's heat, and unlocked that it goes
	// on without the lock.
	met, counted, unlocked bool
	heat                   uint32
	// overtaken says that a locking get has met a version above its timestamp, and reads the present instead.
	overtaken bool
	// chain and agreesUntil are as in its answer.
	chain       uint64
	agreesUntil hlc.Timestamp
	// everywhere and counters are for the intent of a commit.
	everywhere []*command.Version
	counters   txn.Proof
	// overtaker is the last write in flight that a commit has waited for, because it read one of its keys.
	overtaker *txn.Intent
	// arrival is the range's high-water mark when a current read first got this far.
	arrival hlc.Timestamp
	// unfit says why a time that the request names was refused at its last admission.
	unfit error
	// timestamp is the one that a current read has settled on.
	timestamp hlc.Timestamp
	// passes is the time up to which a read need not wait for written parts (X15).
	passes hlc.Timestamp
	// merged is the range's latest merge when those two were chosen.
	merged uint64
	// scanned is the entries that a read went through, and valueBytes the size of the values that it gave.
	scanned, valueBytes int
	// unshared says that a prepare has found one of its counters too large to share.
	unshared bool
	// begun says that a replica change or merge has passed its first checks.
	begun bool
	// awaiting is a state with a promised import that covers the call's keys, if the last try stopped at
	// one. In the state beside, those keys were found to have none of its rows.
	awaiting, beside *command.State
}

// Host is where calls come from.
type Host interface {
	// Resume gives a parked call its next try, or sends it back if its time is up. It must not block.
	Resume(*Call)
	// HandOn sends back a call that failed because the store is damaged, if another replica is about to serve it.
	HandOn(*Call, error) bool
}

// planOf returns the plan of the call's transaction. One that waits is tried many times, and must not sort a million keys for each.
// A try changes a plan only for its counters, so one with those is made anew.
func (c *Call) planOf(t *wire.Txn) (*txn.Plan, error) {
	if c.plan != nil {
		return c.plan, nil
	}
	plan, err := txn.NewPlan(t)
	isCounter := func(w *wire.Write) bool { return w.Kind == wire.Write_ADD }
	if err == nil && t != nil && !c.Brief && !t.Small() && !slices.ContainsFunc(t.Writes, isCounter) {
		c.plan = plan
	}
	return plan, err
}

// leaves returns when the call is to be sent back if it is still parked.
func (c *Call) leaves() time.Duration {
	if ms := c.Request.TimeoutMs; ms != 0 {
		return c.Began + min(c.Patience, time.Duration(ms)*time.Millisecond) + 1
	}
	return c.Began + c.Patience + 1
}

// deadline returns the monotonic time at which the caller gives up, or zero.
func (c *Call) deadline() time.Duration {
	if ms := c.Request.TimeoutMs; ms != 0 {
		return c.Began + time.Duration(ms)*time.Millisecond
	}
	return 0
}

// name returns what a word that the call is no longer wanted would name, or zero.
func (c *Call) name() uint64 {
	if commit := c.Request.Commit; commit != nil {
		return commit.Ticket()
	}
	return c.Request.Prepare.GetAttempt().GetNonce()
}

// Wait says when to try a call again. The zero Wait means that the call was, or will be, answered.
type Wait struct {
	// On, if not nil, ends the wait early.
	On  <-chan struct{}
	For time.Duration
	// Unserved means that the range has no holder here, so another store may know better.
	Unserved bool
	// ForPermit means that the holder lacks only a permit, which is a round trip away.
	ForPermit bool
	// Parked means that the holder has kept the call, and will give it back to its host.
	Parked bool
}

// longestWait is how often a call that is not parked looks whether its range has changed.
const longestWait = 40 * time.Millisecond

var (
	answered = Wait{}
	// soon suits conditions that nothing announces.
	soon = Wait{For: 2 * time.Millisecond}
	// again is for a call that was overtaken by a change, or is not brief after all, and must start over.
	again = Wait{For: time.Nanosecond}
)

// Until returns a wait for a channel to close.
func Until(closed <-chan struct{}) Wait { return Wait{On: closed, For: longestWait} }

// Pending reports whether the call must be tried again.
func (w Wait) Pending() bool { return w.For != 0 }

// AtOnce reports whether there is nothing to wait for, so that only a try that is not brief may get further.
func (w Wait) AtOnce() bool { return w == again }

func (c *Call) answer(response *wire.Response) Wait {
	if response.Error == nil || c.Host == nil || !c.Host.HandOn(c, response.Error) {
		c.Done(response)
	}
	return answered
}

func (c *Call) fail(err error) Wait { return c.answer(wire.Failure(err)) }

// verdict is the result of a step that runs under the holder's lock, where no call may be answered.
// The zero verdict lets the request go on.
type verdict struct {
	wait Wait
	// signal, if set, is what the wait is for.
	signal   *txn.Signal
	response *wire.Response
	// proposed means that the call will be answered when its command applies.
	proposed bool
}

func waitFor(w Wait) verdict                  { return verdict{wait: w} }
func await(s *txn.Signal) verdict             { return verdict{wait: soon, signal: s} }
func respond(response *wire.Response) verdict { return verdict{response: response} }
func refuse(err error) verdict                { return respond(wire.Failure(err)) }

func (v verdict) stops() bool {
	return v.wait.Pending() || v.wait.Parked || v.response != nil || v.proposed
}

func (c *Call) conclude(v verdict) Wait {
	if v.response != nil {
		return c.answer(v.response)
	}
	return v.wait
}
