// Package feed streams the versions of a span as they are committed.
//
// A feed goes through time in periods, each of which starts where the last one ended. It reads a period with the
// export that backups use, which is a read at the period's end: no commit can appear in it afterwards (F1). So the
// ranges keep nothing for a feed, and lease moves, splits and failovers are only requests that are sent again. A
// consumer that is slow gets longer periods, and never a queue.
package feed

import (
	"cmp"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
)

// period is how often a feed that has caught up looks for more.
const period = 500 * time.Millisecond

var backoff = retry.Policy{First: 20 * time.Millisecond, Max: period}

// Options say which versions a feed gives: those of Span in (Since, Until].
type Options struct {
	Span span.Span
	// A zero Until is the present. With Follow there is no end, and a zero Since is the present.
	Since, Until hlc.Timestamp
	Follow       bool
	// Resolving, in place of Until and Follow, is that of a period that was cut short. It is read again, and gets its receipt.
	Resolving hlc.Timestamp
	// Ahead, unless zero, is how many ranges to read at once, and keeps no large value from those.
	Ahead int
}

// Batch is some versions, each key's oldest first, or else word that all up to Resolved have been given. One with
// neither shows only that the feed is getting on.
type Batch struct {
	Versions []rows.Entry
	Resolved hlc.Timestamp
	// Resolving comes with a period's first versions, and is its end if that is to get a receipt.
	Resolving hlc.Timestamp
}

// Read yields a feed. It ends after an error or, unless it follows, after its one resolved time.
func Read(ctx context.Context, db *kv.DB, o Options) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		f := &reader{Options: o, router: db.Router(), round: db.Router().Round(), timeout: db.PageTimeout, mark: markOf(o.Span), resumed: o.Since}
		wanted := true
		give := func(b Batch) bool {
			if wanted = wanted && yield(b, nil); !wanted {
				cancel()
			}
			return wanted
		}
		f.pulse = func() { give(Batch{}) }
		if err := f.run(ctx, give); err != nil && wanted {
			yield(Batch{}, err)
		}
	}
}

// reader is one feed. Since and Until are the period that it is at.
type reader struct {
	Options
	router *route.Router
	// timeout, unless zero, bounds each request of a feed that does not follow.
	timeout time.Duration
	// present says that Until came from a holder, so a range that has not got there yet is only behind.
	present bool

	mark mark
	// resumed is the start that the caller gave, or zero.
	resumed hlc.Timestamp
	// receipted says that the cluster keeps receipts, and receipt is the one that the next position may extend.
	receipted bool
	receipt   *wire.Receipt
	logs      logs
	// round picks the node that askAny uses, and failures counts its calls since the last that succeeded.
	round    *route.Round
	failures int
	// trip is the least time that a request has taken, or zero.
	trip atomic.Int64
	// pulse gives an empty batch.
	pulse func()
}

func (f *reader) run(ctx context.Context, yield func(Batch) bool) error {
	if err := f.start(ctx); err != nil {
		return err
	}
	idle := newIdleWatch(ctx, f.router, f.Span)
	for lastDone := (time.Time{}); ; {
		began := time.Now()
		changed := span.Set{f.Span}
		if !f.needsAllLogs() {
			changed = idle.changed(f.Since, f.Until)
		}
		resolving := f.due()
		for versions, err := range f.export(ctx, changed) {
			if err != nil {
				return f.explain(ctx, err, lastDone.IsZero())
			}
			batch := Batch{Versions: versions}
			if len(versions) > 0 {
				batch.Resolving, resolving = resolving, 0
			}
			if !yield(batch) {
				return nil
			}
		}
		if err := f.prove(ctx, began, lastDone); err != nil {
			return err
		}
		if lastDone = time.Now(); !yield(Batch{Resolved: f.Until}) || !f.Follow {
			return nil
		}
		if !pace.Sleep(ctx, period-time.Since(began)) {
			return api.AsError(ctx.Err())
		}
		// Any time will do, but a holder's is one that the others will soon serve.
		now, err := f.do(ctx, &wire.Request{Key: f.Span.Start, Observe: &wire.Observe{}})
		if err != nil {
			return err
		}
		end, err := f.positionAt(ctx, now.Timestamp)
		if err != nil {
			return err
		}
		f.Since, f.Until, f.present = f.Until, max(f.Until, end), true
	}
}

// explain puts lost history before age, since the consumer of a feed that is only behind will catch up from a backup (F6).
// Only the error for that has windows.
func (f *reader) explain(ctx context.Context, err error, first bool) error {
	if e := api.AsError(err); e.Code != api.Code_NOT_COVERED || len(e.Windows) == 0 || f.Since >= e.Windows[0].Start || !keys.Users.Covers(f.Span) {
		return err
	}
	if first {
		if lost := f.readReceipts(ctx); lost != nil {
			return lost
		}
	}
	if lost := f.checkPosition(ctx, f.Since); lost != nil {
		return lost
	}
	return cmp.Or(f.checkLogs(ctx), err)
}

// prove fails if what the feed has given may be from a history that the cluster has lost, and else leaves a receipt for the period.
func (f *reader) prove(ctx context.Context, began, lastDone time.Time) error {
	if !keys.Users.Covers(f.Span) {
		return nil
	}
	if lastDone.IsZero() {
		if err := f.readReceipts(ctx); err != nil {
			return err
		}
	}
	// Disks can have been put back only before the feed began, or while it was held up. An end that the caller chose is no position.
	heldUp := func() bool { return time.Since(lastDone) > shortestOutage }
	check := func() error {
		f.receipt = nil
		err := f.checkPosition(ctx, f.Since)
		if err == nil && f.present && (f.Resolving != 0 || time.Since(began) > period) {
			err = f.checkPosition(ctx, f.Until)
		}
		if err != nil {
			return err
		}
		return f.checkLogs(ctx)
	}
	if heldUp() {
		if err := check(); err != nil {
			return err
		}
		lastDone = time.Now()
	} else if f.logs.namesOthersThan(f.router.Stores()) {
		if err := f.checkLogs(ctx); err != nil {
			return err
		}
	}
	if err := f.writeReceipt(ctx); err != nil || !heldUp() {
		return err
	}
	return check()
}

// start checks the options, and settles the first period.
func (f *reader) start(ctx context.Context) error {
	if f.Resolving != 0 {
		if f.Follow || f.Until != 0 || !f.mark.isOn(f.Resolving) {
			return api.Errorf(api.Code_INVALID, "resolving takes the place of until and follow, and must be one that a feed of the same span gave")
		}
		f.Until, f.present, f.receipted = f.Resolving, true, true
	}
	switch {
	case f.Follow && f.Until != 0:
		return api.Errorf(api.Code_INVALID, "changes that are followed have no end")
	case !f.Follow && f.Since == 0:
		return api.Errorf(api.Code_INVALID, "name the time since which to give changes")
	case f.Until != 0 && f.Since > f.Until:
		return api.Errorf(api.Code_INVALID, "the changes' start, %d, lies after their end, %d", f.Since, f.Until)
	case f.Span.Empty():
		return api.Errorf(api.Code_INVALID, "the span has no keys: its end is excluded, and must lie after its start")
	case f.Until != 0:
		return nil
	}
	ctx, cancel := f.bounded(ctx)
	defer cancel()
	now, err := f.router.Now(ctx)
	if err != nil {
		return err
	}
	end, err := f.positionAt(ctx, now)
	f.Since = cmp.Or(f.Since, end)
	f.Until, f.present = max(end, f.Since), end >= f.Since
	return err
}

func (f *reader) bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.timeout == 0 || f.Follow {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, f.timeout)
}

// do sends a request until it gets an answer that time will not change.
func (f *reader) do(ctx context.Context, req *wire.Request) (resp *wire.Response, err error) {
	err = f.persist(ctx, func(ctx context.Context) (err error) {
		resp, err = f.router.Do(ctx, req)
		return err
	})
	return resp, err
}

func (f *reader) persist(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := f.bounded(ctx)
	defer cancel()
	return backoff.Do(ctx, func(err error) bool {
		switch e := api.AsError(err); e.Code {
		case api.Code_UNAVAILABLE, api.Code_OVERLOADED:
			return !f.router.Closed()
		case api.Code_NOT_COVERED:
			return f.present && len(e.Windows) > 0 && e.Windows[0].Start <= f.Since
		}
		return false
	}, func() error {
		began := time.Now()
		err := try(ctx)
		if took, least := int64(time.Since(began)), f.trip.Load(); err == nil && (least == 0 || took < least) {
			f.trip.Store(took)
		}
		return err
	})
}

// awaitStores pauses before a check asks silent stores again. The first tries count as getting on, since another
// node would have to make them all too. After those, a caller does better to try one.
func (f *reader) awaitStores(ctx context.Context, try int) bool {
	if try < outageTries {
		f.pulse()
	}
	return backoff.Wait(ctx, try)
}
