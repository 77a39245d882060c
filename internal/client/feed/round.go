package feed

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/client/kv"
)

const (
	// roundPatience is how long a range may hold up the followers of all others.
	roundPatience = 2 * time.Second
	// roundBytes bounds the versions that a round keeps. Each costs entryBytes beside its key and value.
	roundBytes, entryBytes = 32 << 20, 80
	// mostBehind is how far a follower may be behind most others. A round reads all keys from its earliest start.
	mostBehind = 3 * period
	// fewSpans is how many spans of one range get a request each. More share one, which also reads the keys between them.
	fewSpans = 4
)

var probePooled = probe.New("feed_period_came_from_pool")

// rounds reads periods for a pool. Its reader is a feed of all their keys, with all their proofs.
type rounds struct{ *reader }

func newRounds(ctx context.Context, db *kv.DB) rounds {
	r := rounds{newReader(ctx, db, Options{Span: keys.Users})}
	r.timeout, r.present = roundPatience, true
	return r
}

// A piece is some keys of one range that a round reads together.
type piece struct {
	span.Span
	// whole says that versions has all of the period, among the keys that somebody wants.
	whole    bool
	versions []rows.Entry
	reached  cursor.Proof
}

// serve fills in the turns that it can.
func (r rounds) serve(ctx context.Context, turns []*turn) {
	turns, since := abreast(turns)
	spans := make([]span.Span, len(turns))
	for i, t := range turns {
		spans[i] = t.Span
	}
	wanted := span.NewSet(spans...)
	now, err := r.do(ctx, &wire.Request{Key: wanted[0].Start, Observe: &wire.Observe{}})
	if err != nil {
		return
	}
	r.at = cursor.Position{Since: since, Until: max(since, now.Timestamp)}
	pieces, err := r.cut(ctx, wanted)
	if err != nil {
		return
	}
	restarted := r.passIdle(pieces)
	r.read(ctx, pieces, wanted)
	for _, t := range turns {
		t.take(pieces, r.at.Until)
		if restarted {
			t.logs.suspect()
		}
	}
	served := slices.DeleteFunc(turns, func(t *turn) bool { return t.until == 0 })
	if slices.ContainsFunc(served, func(t *turn) bool { return t.logs.due() }) {
		r.checkAll(ctx, served)
	}
}

// abreast returns the turns that are not far behind, and their earliest start.
func abreast(turns []*turn) ([]*turn, hlc.Timestamp) {
	starts := make([]hlc.Timestamp, len(turns))
	for i, t := range turns {
		starts[i] = t.at.Since
	}
	slices.Sort(starts)
	first, _ := slices.BinarySearch(starts, hlc.Add(starts[len(starts)/2], -mostBehind))
	return slices.DeleteFunc(slices.Clone(turns), func(t *turn) bool { return t.at.Since < starts[first] }), starts[first]
}

// cut returns, in order, pieces that cover some keys.
func (r rounds) cut(ctx context.Context, wanted span.Set) (pieces []*piece, _ error) {
	ctx, cancel := r.bounded(ctx)
	defer cancel()
	for rest := slices.Clone(wanted); len(rest) > 0; {
		route, err := r.router.Locate(ctx, rest[0].Start, false)
		if err != nil {
			return nil, err
		}
		inRange := span.Span{Start: rest[0].Start, End: route.Range.End}
		n := len(overlapping(rest, inRange, itself))
		if n <= fewSpans {
			n = 1
		}
		p := &piece{Span: inRange.Intersect(span.Span{Start: rest[0].Start, End: rest[n-1].End})}
		pieces, rest = append(pieces, p), rest[n-1:]
		rest[0].Start = p.End
		if rest[0].Empty() {
			rest = rest[1:]
		}
	}
	return pieces, nil
}

// passIdle marks as whole the pieces that were not written, if that saves requests. It reports whether a store may have restarted.
func (r rounds) passIdle(pieces []*piece) bool {
	if len(pieces) <= len(r.router.Stores()) {
		return false
	}
	r.idle.span = span.Span{Start: pieces[0].Start, End: pieces[len(pieces)-1].End}
	changed, newStream := r.idle.changed(r.at.Since, r.at.Until)
	for _, p := range pieces {
		p.whole = len(overlapping(changed, p.Span, itself)) == 0
	}
	return newStream
}

// read exports the pieces that are not whole yet, as far as time and room allow.
func (r rounds) read(ctx context.Context, pieces []*piece, wanted span.Set) {
	ctx, cancel := r.bounded(ctx)
	defer cancel()
	var held atomic.Int64
	var readers errgroup.Group
	readers.SetLimit(defaultAhead)
	for _, p := range pieces {
		if p.whole {
			continue
		}
		readers.Go(func() error {
			kept := true
			err := r.exportPiece(ctx, p.Span, func(next page) bool {
				kept = p.keep(next, wanted, &held)
				return kept
			})
			p.whole = kept && err == nil
			return nil
		})
	}
	_ = readers.Wait() // A piece's followers meet its error themselves.
	for _, p := range pieces {
		r.logs.note(p.reached)
	}
}

// keep adds a page's wanted versions, and reports whether it could.
func (p *piece) keep(next page, wanted span.Set, held *atomic.Int64) bool {
	p.reached.Add(next.reached...)
	versions, err := oldestFirst(next.block, rows.Part{})
	for _, v := range versions {
		if len(overlapping(wanted, span.Key(v.Key), itself)) == 0 {
			continue
		}
		if total := held.Add(int64(len(v.Key) + len(v.Value) + entryBytes)); total > roundBytes {
			return false
		}
		v = v.Clone() // or it would keep the whole page
		p.versions = append(p.versions, v)
	}
	return err == nil
}

// take gives a turn its versions, unless some are missing or they are more than a page.
func (t *turn) take(pieces []*piece, until hlc.Timestamp) {
	size := 0
	for _, p := range overlapping(pieces, t.Span, func(p *piece) span.Span { return p.Span }) {
		if !p.whole {
			return
		}
		t.logs.note(p.reached)
		first, _ := slices.BinarySearchFunc(p.versions, t.Span.Start, func(v rows.Entry, key []byte) int { return bytes.Compare(v.Key, key) })
		for _, v := range p.versions[first:] {
			if !t.Span.Contains(v.Key) {
				break
			}
			if v.Timestamp > t.at.Since && t.Part.Has(v.Key) {
				t.versions, size = append(t.versions, v), size+len(v.Key)+len(v.Value)
			}
			if size > PageBytes {
				return
			}
		}
	}
	probePooled.Hit()
	t.until = max(until, t.at.Since)
}

// checkAll asks once about all the proofs together. If that finds no loss, none of them has one. Otherwise each must ask for itself.
func (r rounds) checkAll(ctx context.Context, turns []*turn) {
	r.logs.proof = nil
	for _, t := range turns {
		r.logs.proof.Add(t.logs.proof...)
	}
	v, err := r.judge(ctx)
	if err != nil {
		for _, t := range turns {
			t.until = 0
			t.logs.suspect()
		}
		return
	}
	r.logs.passed(v)
	for _, t := range turns {
		t.logs.passed(v)
	}
}

// overlapping returns those of some items, whose spans are apart and in order, that overlap a span.
func overlapping[T any](items []T, s span.Span, of func(T) span.Span) []T {
	items = items[sort.Search(len(items), func(i int) bool { return bytes.Compare(of(items[i]).End, s.Start) > 0 }):]
	return items[:sort.Search(len(items), func(i int) bool { return bytes.Compare(of(items[i]).Start, s.End) >= 0 })]
}

func itself(s span.Span) span.Span { return s }
