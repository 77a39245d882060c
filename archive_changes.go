package waybill

import (
	"context"
	"iter"

	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// Changes is [DB.Changes] from the backup, with a resolved time at the end of each link. If the links have a gap
// between the two times, it yields nothing but [ErrNotCovered].
func (a *Archive) Changes(ctx context.Context, since, until Timestamp, s *Span) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		periods, err := a.periods(since, until, s)
		if err != nil {
			yield(Event{}, err)
		}
		for _, period := range periods {
			for e, err := range archive.Changes(ctx, a.store, period) {
				if err != nil {
					yield(Event{}, err)
					return
				}
				if !yield(Event{Row: versionRow(e)}, nil) {
					return
				}
			}
			if !yield(Event{Resolved: Timestamp(period.AsOf)}, nil) {
				return
			}
		}
	}
}

func (a *Archive) periods(since, until Timestamp, s *Span) ([]chain.Period, error) {
	want, err := chain.Wanted(s.message())
	if err != nil {
		return nil, err
	}
	return a.catalog.Periods(uint64(since), uint64(until), want)
}
