package command

import (
	"cmp"
	"slices"

	wire "github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A timestamp does not say in which history it was read. This file alone decides what a range may make of one (S11).

// Eras is a range's record of the times that it cannot take for those of its own history. They may overlap.
type Eras []Era

// Era is the times in [From, Until), for some keys.
type Era struct {
	Cause       Cause
	From, Until hlc.Timestamp
	Keys        span.Set
}

// Cause says how an era relates to the history that a range has now.
type Cause int

// The causes of eras.
const (
	// Own is the range's present history.
	Own Cause = iota
	// BeforeLoss lies before a recovery, or before disks were put back. A reader may have seen writes that are lost (F2).
	BeforeLoss
	// BeforeFoundLoss lies before a backup found that all disks had been put back. Only a cursor can say whether that matters (F5).
	BeforeFoundLoss
	// WhileEmpty lies after a standby's first load, but before the cluster became a standby. A reader may have seen it empty.
	WhileEmpty
	// GivenUp lies between the time to which a rejoin went back and that rejoin. A reader may have seen writes that are gone (S15).
	GivenUp
	// LeftWithPrimary lies between the time at which a standby took over and its promotion (S8).
	LeftWithPrimary
	// Unmirrored lies before a promotion, for keys that the backup did not have then. A reader may have seen the primary's rows.
	Unmirrored
	// BeforeWidening lies before a standby's backup last got more keys, for all that it got late. Those came without their past.
	BeforeWidening
	// Unnoted lies before a standby that release c0f6c2cb began was upgraded or promoted. Any of its keys may have come late.
	Unnoted
	// BeforeFill is the time for which the cluster stood empty, until a restore brought another's rows without their past.
	BeforeFill
	// BeforeRun lies before the last moment at which no node was running. All disks may have been put back then, so no range stores this one.
	BeforeRun
	// Reverted lies between the time to which a recovery went back and its end. Transactions may show in part there.
	Reverted
	// ReadEmpty is a time that a standby has applied, and that a caller had chosen to read while the cluster was empty.
	ReadEmpty
	// BesideAnother lies after a promotion, or a restore of another cluster's rows. That one may run on, and give the same times.
	BesideAnother
)

// MostReadEmpty bounds State.ReadEmpty.
const MostReadEmpty = 32

// Use is what a request does with a time.
type Use int

// The uses of a time.
const (
	// ReadAt asks for the state at the time.
	ReadAt Use = iota
	// ShowAt gives rows as of the time, where a history or a backup gives versions. So does a feed that its caller ends there.
	ShowAt
	// ScanOn asks for more of a scan that began at the present.
	ScanOn
	// ScanAnew is ScanOn where a recovery changes nothing: no row has been given, or the time is one that a standby has from its primary.
	ScanAnew
	// ReadOn asks for a state that agrees with what a transaction has read.
	ReadOn
	// FollowTo ends a feed's period there, or is a standby's look at its own rows.
	FollowTo
	// CutAt cuts a feed's period in two there.
	CutAt
	// FollowFrom asks for all that has changed since the state that a reader saw then.
	FollowFrom
	// FollowBare is FollowFrom for a time that came with no cursor.
	FollowBare
	// WriteOn bases a transaction on what it has read. It can run again, so a doubt is enough to refuse it.
	WriteOn
	// ImportOn bases an import on what a reader saw then.
	ImportOn
	// Unnamed comes on top of another use, if the caller has not said which cluster gave the time.
	Unnamed
	// FollowUnnamed is Unnamed for a feed's start. A consumer may keep its time and be given another cluster, so only a stamp names one.
	FollowUnnamed
)

// refused lists the eras in which a time is not good for each use.
var refused = [...][]Cause{
	ReadAt:     {WhileEmpty, LeftWithPrimary, BeforeWidening, Unnoted, ReadEmpty, GivenUp},
	ShowAt:     {Reverted, BeforeFill},
	ScanOn:     {BeforeLoss, BeforeRun, WhileEmpty, LeftWithPrimary, BeforeWidening, Unnoted, GivenUp},
	ScanAnew:   {BeforeRun, WhileEmpty, LeftWithPrimary, BeforeWidening, Unnoted, GivenUp},
	ReadOn:     {BeforeLoss, BeforeRun, WhileEmpty, LeftWithPrimary, BeforeWidening, Unnoted, GivenUp},
	FollowTo:   {GivenUp, WhileEmpty, LeftWithPrimary},
	CutAt:      {BeforeLoss},
	FollowFrom: {BeforeLoss, ReadEmpty, WhileEmpty, LeftWithPrimary, GivenUp},
	FollowBare: {BeforeLoss, ReadEmpty, BeforeFoundLoss, BeforeRun, WhileEmpty, LeftWithPrimary, BeforeWidening, Unnoted, GivenUp},
	WriteOn:    {BeforeLoss, ReadEmpty, BeforeFoundLoss, BeforeRun, GivenUp, WhileEmpty, LeftWithPrimary, Unmirrored},
	ImportOn:   {BeforeLoss, ReadEmpty, BeforeFoundLoss, WhileEmpty, LeftWithPrimary, Unmirrored, BeforeRun, GivenUp},

	Unnamed:       {BesideAnother},
	FollowUnnamed: {BesideAnother},
}

// Minds reports whether the eras of a cause are unfit for the use.
func (u Use) Minds(cause Cause) bool { return slices.Contains(refused[u], cause) }

// Refusing returns the first era that makes a time unfit for a use with some keys. Its cause is Own if there is none.
func (eras Eras) Refusing(use Use, ts hlc.Timestamp, of span.Span) Era {
	for _, era := range eras {
		if era.From <= ts && ts < era.Until && use.Minds(era.Cause) && slices.ContainsFunc(era.Keys, of.Overlaps) {
			return era
		}
	}
	return Era{}
}

func (eras *Eras) add(cause Cause, from, until hlc.Timestamp, of ...span.Span) {
	if from < until && len(of) > 0 {
		*eras = append(*eras, Era{cause, from, until, of})
	}
}

// Eras returns the range's record. It is stored in several fields of the state, which releases have added one by one.
func (s *State) Eras() (eras Eras) {
	if s.Recovered() != 0 {
		for part := range s.losses {
			eras.add(BeforeLoss, 0, s.RecoveredIn(part), part)
		}
	}
	for _, f := range s.Forfeits {
		if f.Undone {
			eras.add(Reverted, f.After+1, f.Until, keys.Users)
		}
	}
	eras.addBlanks(s)
	if s.LossFound >= s.Deepest() {
		eras.add(BeforeFoundLoss, 0, s.LossFound, keys.All)
	}
	for r := range s.standbys {
		for _, shown := range r.CompletedEarly {
			if r.Rejoined == 0 && s.WasReadEmpty(shown) {
				eras.add(ReadEmpty, shown, shown+1, keys.All)
			}
		}
	}
	if s.Shared != nil {
		eras.add(BesideAnother, s.Shared.From+1, hlc.Max, s.Shared.Span.Span())
	}
	until := hlc.Max
	for r := range s.standbys {
		for _, era := range r.Eras() {
			eras.add(era.Cause, era.From, min(era.Until, until), era.Keys...)
		}
		until = min(until, r.Rejoined+1)
	}
	return eras
}

// WasReadEmpty reports whether the range counts as having been read at a time while the cluster was empty.
func (s *State) WasReadEmpty(ts hlc.Timestamp) bool {
	return len(s.ReadEmpty) >= MostReadEmpty || slices.Contains(s.ReadEmpty, ts)
}

// TookOver returns when the range last got an era BesideAnother.
func (s *State) TookOver() hlc.Timestamp { return max(s.Shared.GetTaken(), s.Standby.GetOwnFrom()) }

// Share adds to the keys that another cluster has too. The keys between those count as well, so the state stays small.
func (s *State) Share(more *Shared) {
	if old := s.Shared; old != nil && more != nil {
		both := span.NewSet(old.Span.Span(), more.Span.Span())
		more = &Shared{
			Span: &wire.Span{Start: both[0].Start, End: both[len(both)-1].End}, From: min(old.From, more.From), Taken: max(old.Taken, more.Taken),
		}
	}
	s.Shared = cmp.Or(more, s.Shared)
}

// Eras returns those that a range has for having been a standby's. The standby may be nil.
func (s *Standby) Eras() (eras Eras) {
	if s == nil {
		return nil
	}
	early, emptyUntil := WhileEmpty, min(s.EmptyUntil, s.Complete)+1
	if s.Rejoined != 0 {
		early = GivenUp
	}
	for _, shown := range slices.Backward(s.CompletedEarly) {
		eras.add(early, shown+1, emptyUntil, keys.All)
		emptyUntil = min(emptyUntil, shown)
	}
	eras.add(LeftWithPrimary, s.Complete+1, s.OwnFrom, keys.All)
	eras.add(BeforeWidening, 0, s.MirroredFrom, setOf(s.Widened)...)
	if len(s.Mirrored) > 0 {
		eras.add(Unmirrored, 0, min(s.MirroredFrom, s.OwnFrom), keys.Users)
		eras.add(Unmirrored, 0, s.OwnFrom, span.NewSet(setOf(s.Mirrored)...).Gaps(keys.Users)...)
	}
	if s.OwnFrom != 0 {
		eras.add(BesideAnother, s.OwnFrom, hlc.Max, keys.Users)
	}
	return eras
}

// absorbEras makes a range that takes over its neighbour refuse all that the neighbour did. The two agree on their standby.
func (s *State) absorbEras(right *State) {
	s.LostUntil, s.RestoredUntil = max(s.LostUntil, right.LostUntil), max(s.RestoredUntil, right.RestoredUntil)
	s.LossFound = max(s.LossFound, right.LossFound)
	s.Share(right.Shared)
	for _, ts := range right.ReadEmpty {
		if !s.WasReadEmpty(ts) {
			s.ReadEmpty = append(s.ReadEmpty, ts)
		}
	}
	s.Standby.absorbEras(right.Standby)
	for i, theirs := range right.EarlierStandbys {
		if i == len(s.EarlierStandbys) {
			s.EarlierStandbys = append(s.EarlierStandbys, theirs.CloneVT())
		}
		s.EarlierStandbys[i].absorbEras(theirs)
	}
}

func (s *Standby) absorbEras(theirs *Standby) {
	if s == nil || theirs == nil {
		return
	}
	if theirs.EmptyUntil > s.EmptyUntil {
		s.EmptyUntil, s.CompletedEarly = theirs.EmptyUntil, theirs.CompletedEarly
	}
	if len(s.Mirrored) == 0 && theirs.MirroredFrom >= s.MirroredFrom {
		s.Mirrored, s.MirroredFrom, s.Widened = theirs.Mirrored, theirs.MirroredFrom, theirs.Widened
	}
}
