package offline

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/client/feed"
)

// Step is a version or, if that has no key, a resolved time. Unless Cursor is empty, the feed can go on from there.
type Step struct {
	Version  rows.Entry
	Resolved uint64
	Cursor   string
}

// Feed yields the versions of s, which stands in for the span of o, with a resolved time at the end of each link.
func (r *Reader) Feed(ctx context.Context, s *api.BackupSpan, o feed.Options) iter.Seq2[Step, error] {
	return func(yield func(Step, error) bool) {
		f, err := r.PlanFeed(s, o)
		if err != nil {
			yield(Step{}, err)
			return
		}
		for _, links := range f.periods {
			if !f.give(ctx, links, yield) {
				return
			}
		}
	}
}

// Cursor returns the cursor from which a feed of a span, or of any part of it, goes on after its state as of a time.
func (r *Reader) Cursor(asOf uint64, s *api.BackupSpan) (string, error) {
	f, err := r.PlanFeed(s, feed.Options{Since: asOf, Until: asOf})
	if err != nil {
		return "", err
	}
	f.scope = f.scope.AnyPart()
	return f.cursorAt(f.periods[0], cursor.Position{Since: f.at.Since}), nil
}

// Feed is a feed from a backup, with the links that it will read.
type Feed struct {
	*Reader
	part  rows.Part
	scope cursor.Scope
	at    cursor.Position
	// proof is that of the cursor that the feed started at.
	proof cursor.Proof
	// periods has the links of each. Only one that the cluster began can have several.
	periods [][]chain.Period
}

// PlanFeed finds the links of a feed, and refuses one that they cannot give whole.
func (r *Reader) PlanFeed(s *api.BackupSpan, o feed.Options) (*Feed, error) {
	if o.Follow {
		return nil, api.Errorf(api.Code_INVALID, "a backup's changes cannot be followed")
	}
	o.Span = keys.Users // s says which keys are meant.
	want, err := chain.Wanted(s)
	if err = cmp.Or(err, o.Validate()); err != nil {
		return nil, err
	}
	end, err := r.Catalog.PlanState(cmp.Or(o.Until, chain.Latest), want)
	if err != nil {
		return nil, err
	}
	// With no span it is a feed of the users' keys that the backup has, and its cursors hold for no others.
	held := chainpb.Set(chain.Clip(end, keys.Users).Spans)
	f := &Feed{Reader: r, part: o.Part, at: cursor.Position{Since: o.Since}}
	f.scope = cursor.NewScope(end.Cluster, held, f.part)
	if o.Cursor != "" {
		if f.at, f.proof, err = f.scope.Decode(o.Cursor); err != nil {
			return nil, err
		}
	}
	if f.at.Until != 0 {
		cut, err := r.Catalog.Periods(f.at.Since, f.at.Until, want)
		if err != nil {
			return nil, err
		}
		for i := range cut {
			cut[i].Plan = chain.Clip(cut[i].Plan, span.Span{Start: f.at.Key, End: keys.Users.End})
		}
		f.periods = append(f.periods, cut)
	}
	if f.at.Until != end.AsOf {
		whole, err := r.Catalog.Periods(max(f.at.Since, f.at.Until), end.AsOf, want)
		if err != nil {
			return nil, err
		}
		f.periods = slices.AppendSeq(f.periods, slices.Chunk(whole, 1))
	}
	f.at.Since = f.periods[0][0].Since // It may have been Latest.
	if o.Cursor == "" && f.at.Since == end.AsOf {
		return f, f.proveStart()
	}
	if err := cmp.Or(r.Catalog.CheckPosition(f.at.Since, max(f.at.Since, f.at.Until), f.at.PastLoss), f.checkProof()); err != nil {
		return nil, err
	}
	if o.Cursor == "" && !o.Unproven {
		if err := r.Catalog.CheckBare(f.at.Since, o.Relative); err != nil {
			return nil, err
		}
	}
	return f, f.proveStart()
}

// checkProof fails if the links that cover the cursor's time were made from disks that had lost its history (F6).
func (f *Feed) checkProof() error {
	if f.proof.LostBy(disksOf(f.periods[0]...), max(f.at.Since, f.at.Until)) {
		return api.Errorf(api.Code_NOT_COVERED, "disks were put back after the cursor was given, and the backup may lack writes that "+
			"the consumer has: build it again from a scan")
	}
	return nil
}

// disksOf returns what the links of some periods say of the disks that they were made from.
func disksOf(periods ...chain.Period) (disks cursor.Link) {
	for _, p := range periods {
		reached, _ := cursor.DecodeProof(p.Link.CursorProof) // The link of an earlier release has none.
		disks.Reached.Add(reached.HeardAt(p.Link.End)...)
		for _, end := range p.Link.RunEnds {
			disks.Ends.Add(&wire.Reached{Store: end.Store, Incarnation: end.Incarnation, Position: end.Position})
		}
		disks.End = max(disks.End, p.Link.End)
	}
	return disks
}

// proveStart settles the proof that the feed carries along.
func (f *Feed) proveStart() error {
	// What the cursor got from the link that gave it, the next link's proof covers too.
	for _, l := range f.Catalog.Links() {
		if l.End == f.at.Since && len(f.periods[0][0].Link.CursorProof) > 0 {
			f.proof = f.proof.Beyond(disksOf(chain.Period{Link: l.Manifest}))
		}
	}
	// A base that release c0f6c2cb made has no proof. That of the link after it covers its history too.
	if base := f.periods[0][0].Link; len(base.Replaces) > 0 && base.Format != 0 && len(base.CursorProof)+len(f.proof) == 0 {
		links := f.Catalog.Find(base.Chain).Links
		if len(links) < 2 {
			return api.Errorf(api.Code_REFUSED, "an earlier release made this base, which can give no cursor until a link follows it: make another backup")
		}
		f.proof = disksOf(chain.Period{Link: links[1].Manifest}).Reached
	}
	return nil
}

// give yields the rest of a period, and then its end.
func (f *Feed) give(ctx context.Context, links []chain.Period, yield func(Step, error) bool) bool {
	until := links[len(links)-1].AsOf
	f.proof = f.proof.Beyond(disksOf(links...))
	var spacer cursor.Spacer
	for v, err := range archive.ChangesAcross(ctx, f.Store, links) {
		if err != nil {
			yield(Step{}, err)
			return false
		}
		if f.at.Gave(v) || !f.part.Has(v.Key) {
			continue
		}
		step := Step{Version: v}
		spacer.Add(v)
		if spacer.Due() {
			step.Cursor = f.cursorAt(links, cursor.Position{Since: f.at.Since, Until: until, Key: v.Key, At: v.Timestamp})
			spacer = cursor.Spacer{}
		}
		if !yield(step, nil) {
			return false
		}
	}
	f.at = cursor.Position{Since: until}
	return yield(Step{Resolved: until, Cursor: f.cursorAt(links, f.at)}, nil)
}

// cursorAt returns a cursor of a period. It keeps what no link has proved of the one that the feed started with, since the
// cluster may know of a loss that no link shows.
func (f *Feed) cursorAt(links []chain.Period, at cursor.Position) string {
	last := links[len(links)-1]
	proof := disksOf(last).Reached
	proof.Add(f.proof...)
	at.PastLoss = last.Link.LostUntil
	return f.scope.Encode(at, proof)
}

// WithinPeriod reports whether the feed starts between two resolved times.
func (f *Feed) WithinPeriod() bool { return f.at.Until != 0 }

// Whole is for a caller that reads the feed's links itself. It returns those, and the cursor of any part at their end.
func (f *Feed) Whole(end uint64) (periods []chain.Period, next string) {
	for _, links := range f.periods {
		f.proof = f.proof.Beyond(disksOf(links...))
	}
	f.scope, periods = f.scope.AnyPart(), slices.Concat(f.periods...)
	return periods, f.cursorAt(periods, cursor.Position{Since: end})
}
