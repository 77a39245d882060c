package command

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A timestamp does not say in which history it was read. This file alone decides what a range may make of one (S11).

// Era says how a time relates to the history that a range has now.
type Era int

// The eras of a range.
const (
	// Own is the range's present history.
	Own Era = iota
	// BeforeLoss lies before a recovery, or before disks were put back. A reader may have seen writes that are lost (F2).
	BeforeLoss
	// BeforeFoundLoss lies before a backup found that all disks had been put back. Only a cursor can say whether that matters (F5).
	BeforeFoundLoss
	// WhileEmpty lies after a standby's first load, but before the cluster became a standby. A reader may have seen it empty.
	WhileEmpty
	// LeftWithPrimary lies between the time at which a standby took over and its promotion (S8).
	LeftWithPrimary
	// Unmirrored lies before a promotion, for keys that the backup did not have then. A reader may have seen the primary's rows.
	Unmirrored
	// BeforeWidening lies before a standby's backup last got more keys, for all that it got late. Those came without their past.
	BeforeWidening
)

// Use is what a request does with a time.
type Use int

// The uses of a time.
const (
	// ReadAt asks for the state at the time.
	ReadAt Use = iota
	// FollowTo ends a feed's period there, or is a standby's look at its own rows.
	FollowTo
	// CutAt cuts a feed's period in two there.
	CutAt
	// FollowFrom asks for all that has changed since the state that a reader saw then.
	FollowFrom
	// FollowBare is FollowFrom for a time that came with no cursor.
	FollowBare
	// WriteOn bases a write on what a reader saw then.
	WriteOn
)

// refused lists the eras in which a time is not good for each use.
var refused = [...][]Era{
	ReadAt:     {WhileEmpty, LeftWithPrimary, BeforeWidening},
	FollowTo:   {WhileEmpty, LeftWithPrimary},
	CutAt:      {BeforeLoss},
	FollowFrom: {BeforeLoss, WhileEmpty, LeftWithPrimary},
	FollowBare: {BeforeLoss, BeforeFoundLoss, WhileEmpty, LeftWithPrimary, BeforeWidening},
	WriteOn:    {BeforeLoss, BeforeFoundLoss, WhileEmpty, LeftWithPrimary, Unmirrored},
}

// Refuses returns the era that makes a time unfit for a use with some keys, or Own if it is fit.
func (s *State) Refuses(use Use, ts hlc.Timestamp, of span.Span) Era {
	if s.Standby == nil && ts >= max(s.LostUntil, s.LossFound) {
		return Own
	}
	for _, era := range refused[use] {
		if s.isIn(era, ts, of) {
			return era
		}
	}
	return Own
}

func (s *State) isIn(era Era, ts hlc.Timestamp, of span.Span) bool {
	switch standby := s.Standby; {
	case era == BeforeLoss:
		return ts < s.Recovered()
	case era == BeforeFoundLoss:
		return ts < s.LossFound && s.LossFound >= s.Deepest()
	case standby == nil:
		return false
	case era == WhileEmpty:
		early := standby.CompletedEarly
		return len(early) > 0 && early[0] < ts && ts <= min(standby.EmptyUntil, standby.Complete) && !slices.Contains(early, ts)
	case era == LeftWithPrimary:
		return standby.Complete < ts && ts < standby.OwnFrom
	case era == BeforeWidening:
		return ts < standby.MirroredFrom && slices.ContainsFunc(standby.Widened, func(late *wire.Span) bool {
			return late.Span().Overlaps(of) || late.Span().Contains(of.Start) // A read of one key has no end.
		})
	default:
		users := of.Intersect(keys.Users)
		return ts < standby.OwnFrom && len(standby.Mirrored) > 0 && !users.Empty() &&
			(ts < standby.MirroredFrom || len(span.NewSet(setOf(standby.Mirrored)...).Gaps(users)) > 0)
	}
}

// absorbEras makes a range that takes over its neighbour refuse all that the neighbour did. The two agree on their standby.
func (s *State) absorbEras(right *State) {
	s.LostUntil, s.RestoredUntil = max(s.LostUntil, right.LostUntil), max(s.RestoredUntil, right.RestoredUntil)
	s.LossFound = max(s.LossFound, right.LossFound)
	if ours, theirs := s.Standby, right.Standby; ours != nil && theirs != nil {
		if theirs.EmptyUntil > ours.EmptyUntil {
			ours.EmptyUntil, ours.CompletedEarly = theirs.EmptyUntil, theirs.CompletedEarly
		}
		if len(ours.Mirrored) == 0 && theirs.MirroredFrom >= ours.MirroredFrom {
			ours.Mirrored, ours.MirroredFrom, ours.Widened = theirs.Mirrored, theirs.MirroredFrom, theirs.Widened
		}
	}
}
