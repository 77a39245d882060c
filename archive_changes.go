package waybill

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
)

// Changes is [Archive.Feed] for the times in (since, until].
func (a *Archive) Changes(ctx context.Context, since, until Timestamp, s *Span) iter.Seq2[Event, error] {
	return a.Feed(ctx, s, FeedOptions{Since: since, Until: until})
}

// Feed is [DB.Feed] from the backup, with a resolved time at the end of each link. It cannot follow. The cluster's cursors
// hold here, and these hold in the cluster. If the links have a gap in the feed's time, it yields nothing but [ErrNotCovered].
func (a *Archive) Feed(ctx context.Context, s *Span, o FeedOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		f, err := a.planFeed(s, o)
		if err != nil {
			yield(Event{}, err)
			return
		}
		for _, links := range f.periods {
			if !f.give(ctx, links, yield) {
				return
			}
		}
	}
}

// Cursor returns the cursor from which a feed of the span, or of any part of it, goes on after the rows that [Archive.Scan] gives.
func (a *Archive) Cursor(asOf Timestamp, s *Span) (Cursor, error) {
	f, err := a.planFeed(s, FeedOptions{Since: asOf, Until: asOf})
	if err != nil {
		return "", err
	}
	f.scope = f.scope.AnyPart()
	return f.cursorAt(f.periods[0], cursor.Position{Since: f.at.Since}), nil
}

// archiveFeed is a feed from a backup.
type archiveFeed struct {
	*Archive
	part  rows.Part
	scope cursor.Scope
	at    cursor.Position
	// proof is that of the cursor that the feed started at.
	proof cursor.Proof
	// periods has the links of each. Only one that the cluster began can have several.
	periods [][]chain.Period
}

func (a *Archive) planFeed(s *Span, o FeedOptions) (*archiveFeed, error) {
	if o.Follow {
		return nil, api.Errorf(api.Code_INVALID, "a backup's changes cannot be followed")
	}
	want, err := chain.Wanted(s.message())
	if err = cmp.Or(err, o.of(Span{}).Validate()); err != nil {
		return nil, err
	}
	end, err := a.catalog.PlanState(uint64(cmp.Or(o.Until, Latest)), want)
	if err != nil {
		return nil, err
	}
	// With no span it is a feed of the users' keys that the backup has, and its cursors hold for no others.
	held := chainpb.Set(chain.Clip(end, keys.Users).Spans)
	f := &archiveFeed{Archive: a, part: rows.Part(o.Part), at: cursor.Position{Since: uint64(o.Since)}}
	f.scope = cursor.NewScope(end.Cluster, held, f.part)
	if o.Cursor != "" {
		if f.at, f.proof, err = f.scope.Decode(string(o.Cursor)); err != nil {
			return nil, err
		}
	}
	if f.at.Until != 0 {
		cut, err := a.catalog.Periods(f.at.Since, f.at.Until, want)
		if err != nil {
			return nil, err
		}
		for i := range cut {
			cut[i].Plan = chain.Clip(cut[i].Plan, span.Span{Start: f.at.Key, End: keys.Users.End})
		}
		f.periods = append(f.periods, cut)
	}
	if f.at.Until != end.AsOf {
		whole, err := a.catalog.Periods(max(f.at.Since, f.at.Until), end.AsOf, want)
		if err != nil {
			return nil, err
		}
		f.periods = slices.AppendSeq(f.periods, slices.Chunk(whole, 1))
	}
	f.at.Since = f.periods[0][0].Since // It may have been Latest.
	if o.Cursor == "" && f.at.Since == end.AsOf {
		return f, f.proveStart()
	}
	if err := cmp.Or(a.catalog.CheckPosition(f.at.Since, max(f.at.Since, f.at.Until), f.at.PastLoss), f.checkProof()); err != nil {
		return nil, err
	}
	if o.Cursor == "" && !o.Unproven {
		if err := a.catalog.CheckBare(f.at.Since, o.Relative); err != nil {
			return nil, err
		}
	}
	return f, f.proveStart()
}

// checkProof fails if the links that cover the cursor's time were made from disks that had lost its history (F6).
func (f *archiveFeed) checkProof() error {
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
func (f *archiveFeed) proveStart() error {
	// What the cursor got from the link that gave it, the next link's proof covers too.
	for _, l := range f.catalog.Links() {
		if l.End == f.at.Since && len(f.periods[0][0].Link.CursorProof) > 0 {
			f.proof = f.proof.Beyond(disksOf(chain.Period{Link: l.Manifest}))
		}
	}
	// A base that release c0f6c2cb made has no proof. That of the link after it covers its history too.
	if base := f.periods[0][0].Link; len(base.Replaces) > 0 && base.Format != 0 && len(base.CursorProof)+len(f.proof) == 0 {
		links := f.catalog.Find(base.Chain).Links
		if len(links) < 2 {
			return api.Errorf(api.Code_REFUSED, "an earlier release made this base, which can give no cursor until a link follows it: make another backup")
		}
		f.proof = disksOf(chain.Period{Link: links[1].Manifest}).Reached
	}
	return nil
}

// give yields the rest of a period, and then its end.
func (f *archiveFeed) give(ctx context.Context, links []chain.Period, yield func(Event, error) bool) bool {
	until := links[len(links)-1].AsOf
	f.proof = f.proof.Beyond(disksOf(links...))
	var spacer cursor.Spacer
	for v, err := range archive.ChangesAcross(ctx, f.store, links) {
		if err != nil {
			yield(Event{}, err)
			return false
		}
		if f.at.Gave(v) || !f.part.Has(v.Key) {
			continue
		}
		event := Event{Row: versionRow(v)}
		spacer.Add(v)
		if spacer.Due() {
			event.Cursor = f.cursorAt(links, cursor.Position{Since: f.at.Since, Until: until, Key: v.Key, At: v.Timestamp})
			spacer = cursor.Spacer{}
		}
		if !yield(event, nil) {
			return false
		}
	}
	f.at = cursor.Position{Since: until}
	return yield(Event{Resolved: Timestamp(until), Cursor: f.cursorAt(links, f.at)}, nil)
}

// cursorAt returns a cursor of a period. It keeps what no link has proved of the one that the feed started with, since the
// cluster may know of a loss that no link shows.
func (f *archiveFeed) cursorAt(links []chain.Period, at cursor.Position) Cursor {
	last := links[len(links)-1]
	proof := disksOf(last).Reached
	proof.Add(f.proof...)
	at.PastLoss = last.Link.LostUntil
	return Cursor(f.scope.Encode(at, proof))
}
