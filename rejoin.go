package waybill

import (
	"context"
	"fmt"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// RejoinOptions say what becomes of the writes that a rejoin gives up.
type RejoinOptions struct {
	// Save gets those as a feed, while the cluster's writes are stopped. It must read the feed to its end, and have it durable before
	// it returns nil. Without Save, a cluster that has such writes is refused.
	Save func(givenUp iter.Seq2[Event, error]) error
}

// Rejoined describes a rejoin.
type Rejoined struct {
	Job JobID
	// Shared is the last time that the cluster shared with the backup.
	Shared Timestamp
	// GivenUp is how many later versions the cluster had.
	GivenUp uint64
	// Repeated says that an earlier call had begun the rejoin, so Save was not called.
	Repeated bool
}

// Rejoin makes an old primary or a promoted standby follow the backup at a URL, without loading it. It stops the cluster's writes, takes
// the cluster back to the last time that the two share, and returns once it follows. The cluster's own backups and schedules of them end.
// It fails with [ErrRefused] if it cannot prove that time. After any other failure, repeat it, or end the stop with [DB.Unfence].
func (db *DB) Rejoin(ctx context.Context, url string, o RejoinOptions) (Rejoined, error) {
	// What can be refused is refused before any write is stopped.
	plan, err := callStandby(ctx, db, api.StandbyClient.PrepareRejoin, &api.PrepareRejoinRequest{Url: url})
	if err == nil && plan.Job == 0 && o.Save == nil {
		err = db.saveGivenUp(ctx, plan.Rejoin, nil)
	}
	if err != nil {
		return Rejoined{}, err
	}
	for plan.Job == 0 && !plan.Ready {
		if plan, err = callStandby(ctx, db, api.StandbyClient.PrepareRejoin, &api.PrepareRejoinRequest{Url: url, Stop: true}); err != nil {
			return Rejoined{}, leftStopped(err)
		}
		if !plan.Ready {
			pace.Sleep(ctx, 10*standbyPoll)
		}
	}
	result := Rejoined{Shared: Timestamp(plan.Rejoin.Shared), Repeated: plan.Job != 0}
	if result.Repeated {
		result.Job, err = db.awaitStart(ctx, JobID(plan.Job), nil)
	} else if err = db.saveGivenUp(ctx, plan.Rejoin, o.Save); err == nil {
		result.Job, err = db.startStandby(ctx, &api.StartStandbyRequest{Job: api.NewJobID(), Url: url, Rejoin: plan.Rejoin})
	}
	result.GivenUp = plan.Rejoin.GivenUp
	return result, leftStopped(err)
}

func leftStopped(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w. The cluster's writes may be stopped: order the rejoin again, or run 'waybill standby unfence'", err)
}

// saveGivenUp counts the versions after the shared time into r. It fails unless save has taken them all, or there are none.
func (db *DB) saveGivenUp(ctx context.Context, r *api.Rejoin, save func(iter.Seq2[Event, error]) error) error {
	// The ranges have proved that the time is of their own history.
	givenUp := db.Feed(ctx, Span{}, FeedOptions{Since: Timestamp(r.Shared), Until: Timestamp(r.Until), Unproven: true})
	if save == nil {
		for e, err := range givenUp {
			if err != nil {
				return err
			} else if e.Resolved == 0 {
				return api.Errorf(api.Code_REFUSED, "this cluster has writes that the backup lacks, such as one of the key %q: "+
					"save them with --given-up FILE (in Go, RejoinOptions.Save)", e.Key)
			}
		}
		return nil
	}
	unsaved := error(api.Errorf(api.Code_INVALID, "RejoinOptions.Save has not read all the writes that the cluster would give up"))
	if err := save(func(yield func(Event, error) bool) {
		r.GivenUp = 0
		for e, err := range givenUp {
			if err != nil {
				unsaved = err
			} else if e.Resolved == 0 {
				r.GivenUp++
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
		unsaved = nil
	}); err != nil {
		return err
	}
	return unsaved
}
