package feed

import (
	"bytes"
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
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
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
	// Cursor takes the place of Since.
	Cursor string
	// Stamp is the one that came with Since. Without one, Since must lie in the present run, unless it may be Unproven (S11).
	Stamp    string
	Unproven bool
	// Relative says that Since was counted back from a clock, so no other cluster gave it.
	Relative bool
	Part     rows.Part
	// Resolving, in place of Until and Follow, is the end of a period that is read again. One that the cursor names comes first.
	Resolving hlc.Timestamp
	// Ahead, unless zero, is how many ranges to read at once, and keeps no large value from those.
	Ahead int
	// Room, if set, is asked before each batch of versions. If it returns a function, the feed drops that batch and all
	// that it has read ahead, calls the function, and reads them again.
	Room func(Batch) (wait func() error)
	// Pool, if set, is shared by all feeds of the same DB.
	Pool *Pool
}

// Batch is some versions, each key's oldest first, or else word that all up to Resolved have been given. One with
// neither shows only that the feed is getting on.
type Batch struct {
	Versions []rows.Entry
	Resolved hlc.Timestamp
	// Resolving comes with a period's first versions, and is its end. A period that the cursor lies within has none.
	Resolving hlc.Timestamp
	// Cursor is where to go on after the batch. It comes with each resolved time, and now and then with versions.
	Cursor string
}

// Read yields a feed. It ends after an error or, unless it follows, after its one resolved time.
func Read(ctx context.Context, db *kv.DB, o Options) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		f := newReader(ctx, db, o)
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

type eachPageKey struct{}

// WithCursorAfterEachPage is for consumers that deliver in small batches, and for tests whose periods are short.
func WithCursorAfterEachPage(ctx context.Context) context.Context {
	return context.WithValue(ctx, eachPageKey{}, true)
}

// CursorAt returns a time, which is the present if at is zero, and the cursor from which a span's changes go on after it.
// The rows must be read afterwards: were disks put back between a scan and its cursor, that would prove the wrong history.
// Meanwhile it calls alive now and then with the time, and stops if that fails.
func CursorAt(ctx context.Context, db *kv.DB, s span.Span, at hlc.Timestamp, alive func(hlc.Timestamp) error) (taken hlc.Timestamp, text string, err error) {
	_, err = db.Router().InOneRun(ctx, func(ctx context.Context) (err error) {
		taken, text, err = cursorAt(ctx, db, s, at, alive)
		return err
	})
	return taken, text, err
}

func cursorAt(ctx context.Context, db *kv.DB, s span.Span, at hlc.Timestamp, alive func(hlc.Timestamp) error) (hlc.Timestamp, string, error) {
	f := newReader(ctx, db, Options{Span: s})
	err := f.Validate()
	if err == nil && at == 0 {
		at, err = f.now(ctx)
		f.present = true
	}
	if err != nil {
		return 0, "", err
	}
	f.at = cursor.Position{Since: at, Until: at}
	for p, err := range f.export(ctx, span.Set{s}) {
		if err == nil {
			err = alive(at)
		}
		if err != nil {
			return 0, "", err
		}
		f.logs.note(p.reached)
	}
	return at, f.scope.AnyPart().Encode(cursor.Position{Since: at}, f.logs.proof), nil
}

// reader is one feed.
type reader struct {
	Options
	db     *kv.DB
	router *route.Router
	// timeout, unless zero, bounds each request of a feed that does not follow.
	timeout time.Duration
	scope   cursor.Scope
	// sinceRun is that of Stamp.
	sinceRun run.ID

	// at is the period that is being read, and where in it the feed began.
	at cursor.Position
	// present says that its end came from a holder, so a range that has not got there yet is only behind.
	present bool
	// light says that the last period that the feed read for itself took few requests, and had few versions.
	light bool

	logs logs
	idle *idleWatch
	// round picks the node that askAny uses, and failures counts its calls since the last that succeeded.
	round    *route.Round
	failures int
	// trip is the least time that a request has taken, or zero.
	trip atomic.Int64
	// pulse gives an empty batch.
	pulse func()
}

func newReader(ctx context.Context, db *kv.DB, o Options) *reader {
	router := db.Router()
	return &reader{
		Options: o, db: db, router: router, timeout: db.PageTimeout, scope: cursor.NewScope(router.Cluster(), span.Set{o.Span}, o.Part),
		logs: newLogs(nil), idle: newIdleWatch(ctx, router, o.Span), round: router.Round(), pulse: func() {},
	}
}

func (f *reader) run(ctx context.Context, yield func(Batch) bool) error {
	if err := f.start(); err != nil {
		return err
	}
	if f.Follow && f.Pool != nil {
		f.Pool.followers.Add(1)
		defer f.Pool.followers.Add(-1)
	}
	// A period that the cursor lies within is finished first, since the keys before it were given up to that end.
	if f.at.Until != 0 {
		if err := f.readPeriod(ctx, yield); err != nil || f.at.Since == f.Until {
			return err
		}
	}
	if err := f.chooseEnd(ctx); err != nil {
		return err
	}
	for {
		began := time.Now()
		if err := f.readPeriod(ctx, yield); err != nil || !f.Follow {
			return err
		}
		if err := f.followInPool(ctx, yield); err != nil {
			return err
		}
		if !pace.Sleep(ctx, period-time.Since(began)) {
			return route.Ended(ctx, api.AsError(ctx.Err()))
		}
		// Any time will do, but a holder's is one that the others will soon serve.
		now, err := f.do(ctx, &wire.Request{Key: f.Span.Start, Observe: &wire.Observe{}})
		if err != nil {
			return err
		}
		f.at.Until, f.present = max(f.at.Since, now.Timestamp), true
	}
}

// Validate refuses options that contradict each other.
func (o Options) Validate() error {
	switch {
	case o.Follow && o.Until != 0:
		return api.Errorf(api.Code_INVALID, "changes that are followed have no end")
	case o.Resolving != 0 && (o.Follow || o.Until != 0):
		return api.Errorf(api.Code_INVALID, "resolving takes the place of until and follow")
	case o.Cursor != "" && o.Since != 0:
		return api.Errorf(api.Code_INVALID, "a cursor takes the place of since: give only one of them")
	case o.Unproven && o.Since == 0:
		return api.Errorf(api.Code_INVALID, "unproven goes with since: a cursor carries its own proof, and the present needs none")
	case !o.Part.Valid():
		return api.Errorf(api.Code_INVALID, "there is no part %d of %d: they count from 1", o.Part.Index, o.Part.Of)
	case o.Span.Empty():
		return api.Errorf(api.Code_INVALID, "the span has no keys: its end is excluded, and must lie after its start")
	}
	return nil
}

// start checks the options, and settles where the feed begins.
func (f *reader) start() error {
	if err := f.Validate(); err != nil {
		return err
	}
	var err error
	if f.sinceRun, err = f.router.ParseStamp(f.Stamp, f.Since); err != nil {
		return err
	}
	f.at.Since = f.Since
	if f.Cursor != "" {
		at, proof, err := f.scope.Decode(f.Cursor)
		if err != nil {
			return err
		}
		f.at, f.logs, f.present = at, newLogs(proof), true
	}
	if f.Resolving != 0 {
		f.Until = cmp.Or(f.at.Until, f.Resolving)
	}
	switch reached := max(f.at.Since, f.at.Until); {
	case !f.Follow && reached == 0:
		return api.Errorf(api.Code_INVALID, "name the time since which to give changes, or a cursor")
	case f.Until != 0 && reached > f.Until:
		return api.Errorf(api.Code_INVALID, "the changes' start, %d, lies after their end, %d", reached, f.Until)
	}
	return nil
}

// chooseEnd settles the end of the first whole period.
func (f *reader) chooseEnd(ctx context.Context) error {
	if f.Until != 0 {
		f.at.Until, f.present = f.Until, f.Resolving != 0
		return nil
	}
	now, err := f.now(ctx)
	f.at.Since = cmp.Or(f.at.Since, now)
	f.at.Until, f.present = max(now, f.at.Since), f.present || now >= f.at.Since
	return err
}

func (f *reader) now(ctx context.Context) (now hlc.Timestamp, err error) {
	err = f.persist(ctx, func(ctx context.Context) (err error) {
		if f.Follow && f.Pool.crowded() {
			now, err = f.Pool.now(ctx, f.router)
		} else {
			now, err = f.router.Now(ctx)
		}
		return err
	})
	return now, err
}

// readPeriod gives the rest of the period and then its end, where it leaves the feed.
func (f *reader) readPeriod(ctx context.Context, yield func(Batch) bool) error {
	g := progress{rest: f.unread(), last: f.at}
	// A caller that asked for the present would take the end of its cursor's period for that.
	if f.at.Key == nil {
		g.resolving = f.at.Until
	}
	for {
		wait, err := f.givePages(ctx, &g, yield)
		if err != nil {
			return err
		}
		if wait == nil {
			break
		}
		if err := wait(); err != nil {
			return err
		}
		f.at.Key, f.at.At = g.last.Key, g.last.At
		if f.at.Key != nil {
			g.rest = f.unread()
		}
	}
	if err := f.check(ctx); err != nil {
		return err
	}
	if err := f.nameSuccessors(ctx); err != nil {
		return err
	}
	f.light = g.pages <= lightPages && g.size <= PageBytes && len(f.idle.stores) == 0
	return f.resolve(yield)
}

// nameSuccessors asks every range for its voters, if runs have left the proof. The feed may end with this period (F3).
func (f *reader) nameSuccessors(ctx context.Context) error {
	if len(f.logs.retired) == 0 {
		return nil
	}
	f.at = cursor.Position{Since: f.at.Until, Until: f.at.Until}
	for p, err := range f.export(ctx, span.Set{f.Span}) {
		if err != nil {
			return err
		}
		f.logs.note(p.reached)
		f.pulse()
	}
	// Disks that went back meanwhile are found by the runs that stayed.
	named := len(f.logs.retired)
	f.logs.partial = false
	err := f.check(ctx)
	f.logs.retired = f.logs.retired[named:]
	return err
}

// progress is how far a feed has come in a period.
type progress struct {
	// rest is the keys to export, and last the position after the last version that was given.
	rest span.Set
	last cursor.Position
	// resolving is zero once it has been given.
	resolving   hlc.Timestamp
	spacer      cursor.Spacer
	pages, size int
}

// givePages gives the rest of the period's versions, or stops at a batch that must wait for room.
func (f *reader) givePages(ctx context.Context, g *progress, yield func(Batch) bool) (wait func() error, _ error) {
	for p, err := range f.export(ctx, g.rest) {
		if err != nil {
			return nil, f.explain(ctx, err)
		}
		g.pages, g.size = g.pages+1, g.size+len(p.block)
		// Nobody resumes a feed of the cluster's own tables, so it needs no proof.
		if keys.Users.Covers(f.Span) {
			f.logs.note(p.reached)
		}
		batch := Batch{Versions: p.versions}
		if len(p.versions) > 0 {
			if err := f.check(ctx); err != nil {
				return nil, err
			}
			if f.Room != nil {
				if wait := f.Room(batch); wait != nil {
					return wait, nil
				}
			}
			last := p.versions[len(p.versions)-1]
			g.last.Key, g.last.At = bytes.Clone(last.Key), last.Timestamp // or it would keep the whole page
			batch.Resolving, g.resolving = g.resolving, 0
		}
		for _, v := range p.versions {
			g.spacer.Add(v)
		}
		if g.spacer.Due() || len(p.versions) > 0 && ctx.Value(eachPageKey{}) != nil {
			within := cursor.Position{Since: f.at.Since, Until: f.at.Until, Key: g.last.Key, At: g.last.At}
			batch.Cursor, g.spacer = f.scope.Encode(within, f.logs.whole()), cursor.Spacer{}
		}
		if !yield(batch) {
			return nil, context.Canceled
		}
	}
	return nil, nil
}

// resolve ends the period.
func (f *reader) resolve(yield func(Batch) bool) error {
	f.at = cursor.Position{Since: f.at.Until}
	if !yield(Batch{Resolved: f.at.Since, Cursor: f.scope.Encode(f.at, f.logs.whole())}) {
		return context.Canceled
	}
	return nil
}

// unread returns the keys that may have versions in the rest of the period.
//
// A feed's first period asks idle ranges too, since the consumer may have their rows from a scan, and the proof must name their
// logs. A cursor within a period does not say whether that was the first.
func (f *reader) unread() span.Set {
	if f.at.Key != nil {
		return span.Set{span.Key(f.at.Key), {Start: span.Next(f.at.Key), End: f.Span.End}}
	}
	if f.logs.partial {
		f.logs.partial = false
		return span.Set{f.Span}
	}
	changed, newStream := f.idle.changed(f.at.Since, f.at.Until)
	if newStream {
		f.logs.suspect()
	}
	return changed
}

// explain puts lost history before age, since the consumer of a feed that is only behind will catch up from a backup (F6).
// Only the error for that has windows.
func (f *reader) explain(ctx context.Context, err error) error {
	if e := api.AsError(err); e.Code != api.Code_NOT_COVERED || len(e.Windows) == 0 || f.at.Since >= e.Windows[0].Start {
		return err
	}
	f.logs.suspect()
	return cmp.Or(f.check(ctx), err)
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
		switch e := api.AsError(err); {
		case e.Code.Passes():
			return !f.router.Closed()
		case e.Code == api.Code_NOT_COVERED:
			return f.present && len(e.Windows) > 0 && e.Windows[0].Start <= f.at.Since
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
