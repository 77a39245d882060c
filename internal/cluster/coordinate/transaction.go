package coordinate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var probeRetried = probe.New("attempt_made_again")

var (
	errStopping  = api.Errorf(api.Code_UNAVAILABLE, "the node is shutting down")
	errContended = api.Errorf(api.Code_UNAVAILABLE, "the transaction kept meeting older transactions or changing ranges")
	errNoRoute   = api.Errorf(api.Code_UNAVAILABLE, "the key's range is not known")
)

// transaction is one copy of a client's commit. It carries out the orders of one attempt after another, each on
// the goroutine that ended the last ones.
type transaction struct {
	*Coordinator
	attempt
	// done is nil once the client has its answer.
	done func(*wire.Response)
	// since is when it began, and eldest is as in Commit, for the next attempt.
	since, eldest hlc.Timestamp
	// urgent has its requests skip all batching, because a hot key's next turn waits for them.
	// After an early read of its one lock, only its prepares do: later turns go on, but their commits wait behind it in the queue.
	urgent, early bool
	// run is that of its reads.
	run uint64
	// small says that it is not worth a goroutine, and young that it is given up if the node is cut off.
	small, young bool
	// deadline is when it is handed back, unless it is stranded before.
	deadline time.Time
	// wanted is until when its caller waits.
	wanted time.Time
	// came is when it reached the node, and turn when it last stopped waiting for other transactions' keys.
	came, turn time.Time
	stranded   atomic.Bool
	failures   int
	// booked has the requests of its last bookings, unless it has cancelled those. waited says that it has waited with some.
	booked []*wire.Request
	waited bool

	// open counts the exchanges that must end before then is called. resolving says that the attempt has its result.
	open      atomic.Int32
	then      func(*attempt) orders
	resolving bool
	// voting counts the prepares that have not ended, until the attempt is lost.
	voting atomic.Int32
}

// knownRoute finds a key's range without waiting. A replica here knows best, unless it is just splitting.
func (t *transaction) knownRoute(key []byte) (*wire.Route, error) {
	if route := t.store.Lookup(key, false); route.GetRange() != nil && route.Holder != 0 && route.Range.Span().Contains(key) {
		return route, nil
	}
	if route := t.router.Cached(key, false); route != nil {
		return route, nil
	}
	return nil, errNoRoute
}

func (t *transaction) mayShare() bool {
	return slices.ContainsFunc(t.commit.Txn.Writes, (*wire.Write).MayShare)
}

// start makes the first attempt.
func (t *transaction) start() {
	if t.small {
		if parts, err := cut(t.commit.Id.Anchor, t.commit.Txn, t.mayShare(), t.knownRoute); err == nil && !t.books(parts) {
			t.begin(parts)
			return
		}
	}
	t.startAside()
}

// startAside makes an attempt on a goroutine, after a pause if others have failed.
func (t *transaction) startAside() {
	started := t.tasks.Go(func(ctx context.Context) {
		ctx, cancel := t.context(ctx)
		defer cancel()
		if !t.awaitTurn(ctx) {
			return
		}
		parts, err := cut(t.commit.Id.Anchor, t.commit.Txn, t.mayShare(), func(key []byte) (*wire.Route, error) {
			if route, err := t.knownRoute(key); err == nil && t.failures == 0 {
				return route, nil
			}
			return t.router.Locate(ctx, key, false)
		})
		if err != nil {
			t.finish(&wire.Finish{Id: t.commit.Id})
			t.answer(wire.Failure(err))
			return
		}
		mayBegin := true
		if t.books(parts) {
			mayBegin = t.book(ctx, parts)
		}
		if mayBegin {
			t.begin(parts)
		}
	})
	if !started {
		t.answer(wire.Failure(errStopping))
	}
}

// awaitTurn reports whether the next attempt may begin, and otherwise answers the client. If the last one gave way at
// the anchor, the commit lines up there again, as when it first came.
func (t *transaction) awaitTurn(ctx context.Context) bool {
	if t.failures == 0 {
		return true
	}
	ctx, cancel := t.whileWanted(ctx)
	defer cancel()
	pauses := t.failures
	if t.gaveWay != nil && !t.refusedAlone {
		pauses = 1 // It waits where it gave way.
	}
	if !route.Soon.Wait(ctx, pauses) || ctx.Err() != nil {
		t.answer(wire.Failure(errContended))
		return false
	}
	if t.gaveWay == nil || t.gaveWay != t.anchor {
		return true
	}
	t.cancelBookings() // It may come to wait for a younger owner of a lock (X12).
	lined := make(chan *wire.Response, 1)
	until, _ := ctx.Deadline()
	req := &wire.Request{Key: t.commit.Id.Anchor, Commit: t.commit, Run: t.run, Urgent: t.urgent, TimeoutMs: route.TimeoutUntil(until)}
	t.store.SubmitBrief(req, func(resp *wire.Response) { lined <- resp })
	resp := <-lined
	t.noteHot(resp)
	if !resp.CrossesRanges {
		t.answer(resp)
		return false
	}
	t.gaveWay, t.eldest = nil, resp.Timestamp
	return true
}

func (t *transaction) begin(parts cutting) {
	id := &wire.Attempt{Nonce: rand.Uint64() | 1, Born: t.router.Time(),
		Priority: min(t.since, cmp.Or(t.eldest, t.since)), Owner: txn.OwnerOf(t.commit.Id, t.commit.Txn)}
	var lead *part
	if last := t.gaveWay; last != nil {
		if i := slices.IndexFunc(parts.others, func(p *part) bool { return p.bounds.Contains(last.key) }); i >= 0 {
			lead = parts.others[i]
		}
	}
	// A part whose range may be lost goes ahead alone, so that the attempt waits for it with nothing (X2).
	if i := slices.IndexFunc(parts.others, func(p *part) bool { return t.router.Absent(p.key) }); i >= 0 {
		lead = parts.others[i]
		t.finish(&wire.Finish{Id: t.commit.Id})
	}
	t.eldest, t.turn = 0, time.Now()
	t.attempt = attempt{cutting: parts, commit: t.commit, id: id, hot: t.hot, needs: t.needs}
	t.carryOut(t.prepare(t.failures == 0, t.since, lead))
}

func (t *transaction) carryOut(o orders) {
	if o.finish != nil {
		t.finish(o.finish)
	}
	if o.ended {
		if t.resolving = true; o.reply != nil {
			t.answer(o.reply)
		} else if t.stranded.Load() || time.Now().After(t.deadline) {
			t.answer(wire.Failure(errContended))
		}
	}
	if t.then = o.then; t.then != nil {
		t.send(o.send)
	} else if t.done != nil {
		probeRetried.Hit()
		t.failures, t.resolving = t.failures+1, false
		t.startAside()
	}
}

// prefetch brings the transaction into the processor's cache, which it has left while it waited.
func (t *transaction) prefetch() {
	prefetch.Struct(t)
	prefetch.Struct(t.anchor)
	for _, p := range t.others {
		prefetch.Struct(p)
	}
	prefetch.Struct(t.commit)
	prefetch.Struct(t.id)
}

// ended is told of exchanges that have. After the last, the transaction goes on.
func (t *transaction) ended(exchanges int) {
	if t.open.Add(-int32(exchanges)) == 0 {
		t.carryOut(t.then(&t.attempt))
	}
}

func (t *transaction) finish(f *wire.Finish) {
	t.store.SubmitBrief(&wire.Request{Key: f.Id.Anchor, Finish: f}, func(*wire.Response) {})
}

func (t *transaction) answer(resp *wire.Response) {
	if resp.TooLate && !t.wanted.Before(t.deadline) { // It is the coordinator's time that is up, and not the caller's.
		resp = wire.Failure(errContended)
	}
	if resp.Error != nil {
		t.cancelBookings()
	} else if t.wide() && !t.waited {
		t.contention.add(-1)
	}
	done := t.done
	t.done, resp.HotKey, resp.QueuedUs = nil, t.hot, uint32(max(t.turn.Sub(t.came), 0).Microseconds())
	if t.shares && resp.Error == nil && resp.Timestamp != 0 {
		t.onceOrdered(resp.Timestamp, func() { done(resp) })
		return
	}
	done(resp)
}

// context bounds whatever the transaction must wait for on a goroutine.
func (t *transaction) context(parent context.Context) (context.Context, context.CancelFunc) {
	if t.resolving {
		return context.WithTimeout(parent, resolveTimeout)
	}
	ctx, cancel := context.WithDeadline(parent, t.deadline)
	if t.stranded.Load() {
		cancel()
	}
	if !t.young {
		return ctx, cancel
	}
	watch := t.watch(ctx, t.commit.Id.Anchor, func() { t.stranded.Store(true); cancel() })
	return ctx, func() { watch.Stop(); cancel() }
}
