package check

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Each range has its own moment in the period, by the wall clock. So nothing need be stored, and the work is spread evenly.

const (
	// A node looks for ranges that are due looksPerPeriod times, but at least every longestLook.
	looksPerPeriod, longestLook = 16, time.Minute
	// restShare is how many times longer than a page took the comparison rests after it.
	restShare = 9
	// Known mismatches are compared again at every so many looks, since their replicas may have been replaced.
	looksPerReview = 10
)

// Run compares each of the ranges that this node answers for once in a period, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	last, recovered := time.Now(), s.cfg.Recovered()
	due := s.review(ctx)
	for looks := 1; s.awaitLook(ctx, recovered); looks++ {
		if at := s.cfg.Recovered(); at != recovered {
			recovered, due = at, append(due, s.review(ctx)...)
		}
		now, period := time.Now(), s.cfg.Period()
		for _, r := range s.cfg.Store.Ranges() {
			if d := r.Route.Range; pace.Round(d.Id, last, period) != pace.Round(d.Id, now, period) && s.answersFor(d) {
				due = append(due, d.Span())
			}
		}
		last, due = now, span.NewSet(due...)
		if looks%looksPerReview == 0 {
			own, _ := s.mismatchesOf(ctx, s.answersFor) // The next review will do.
			due = span.NewSet(append(due, own...)...)
		}
		due = slices.DeleteFunc(s.checkSlowly(ctx, due), span.Span.Empty)
	}
}

// review compares the known mismatches again, since a recovery may have ended them. It returns what is left to compare.
// Each node with a replica does so, as the one that answers for a range changes while that is repaired.
func (s *Service) review(ctx context.Context) span.Set {
	for range tryAgain.Attempts(ctx) {
		if own, err := s.mismatchesOf(ctx, func(*wire.Descriptor) bool { return true }); err == nil {
			return slices.DeleteFunc(s.checkSlowly(ctx, span.NewSet(own...)), span.Span.Empty)
		}
	}
	return nil
}

// awaitLook notices a shorter period or another recovery while it waits. It returns false once ctx has ended.
func (s *Service) awaitLook(ctx context.Context, recovered hlc.Timestamp) bool {
	const poll = 2 * time.Second
	for began := time.Now(); ctx.Err() == nil; {
		left := min(s.cfg.Period()/looksPerPeriod, longestLook) - time.Since(began)
		if left <= 0 || s.cfg.Recovered() != recovered {
			return true
		}
		pace.Sleep(ctx, min(left, pace.Coarse(poll)))
	}
	return false
}

// checkSlowly returns what is left of each span.
func (s *Service) checkSlowly(ctx context.Context, due span.Set) span.Set {
	for i, keys := range due {
		if r := s.cfg.Store.Lookup(keys.Start, false); r != nil && slices.ContainsFunc(r.Range.Replicas, s.absent) {
			continue
		}
		if err := s.check(ctx, keys, restShare, func(c comparison) error {
			due[i].Start = c.keys.End
			return nil
		}); err != nil {
			s.cfg.Logger.Debug("replicas will be compared later", "error", err)
		}
	}
	return due
}

// mismatchesOf returns the known ones in some of the store's ranges.
func (s *Service) mismatchesOf(ctx context.Context, wanted func(*wire.Descriptor) bool) (own []span.Span, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pageTime)
	defer cancel()
	all, err := s.mismatches(ctx)
	for _, m := range all {
		if r := s.cfg.Store.Lookup(m.Start, false); r != nil && wanted(r.Range) {
			own = append(own, keysOf(m))
		}
	}
	return own, err
}

// answersFor goes by the replicas and not by the lease, which may move past every node's look.
func (s *Service) answersFor(d *wire.Descriptor) bool {
	for i := range d.Replicas {
		if r := d.Replicas[(d.Id+uint64(i))%uint64(len(d.Replicas))]; !s.absent(r) {
			return r.Store == s.cfg.Members.Self()
		}
	}
	return false
}

func (s *Service) absent(r *wire.Replica) bool {
	return r.Store != s.cfg.Members.Self() && !s.cfg.Store.Heard(r.Store)
}
