package waybill

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/control"
)

// StandbyStatus says how far a standby has followed its backup.
type StandbyStatus struct {
	Job JobID
	URL string
	// State is "starting", "loading", "following", "promoting" or "promoted".
	State string
	// Applied is the latest time of the primary's that can be read, or zero. Once promoted, it is the time of the takeover.
	Applied Timestamp
	// Lag is how long ago that was or, while it is zero, the standby began. It is zero once promoted.
	Lag time.Duration
	// Problem is why the last try to go on failed, or nil. The standby keeps trying.
	Problem error
	// Fenced says that the promotion has left a fence, which stops a primary that sees it, and that this is not known to have been taken back.
	Fenced bool
}

// PromoteMode says what a promotion does about the primary.
type PromoteMode int

const (
	// Takeover is refused while the primary shows that it lives. It leaves a fence in the backup, and the primary takes no
	// write once it has seen that.
	Takeover PromoteMode = 0
	// Switch has the primary stop its writes and make a last link, so that nothing is lost. It leaves a fence too.
	Switch = PromoteMode(api.PromoteStandbyRequest_SWITCH)
	// Drill leaves the primary alone. Both clusters then take writes.
	Drill = PromoteMode(api.PromoteStandbyRequest_DRILL)
	// Unfenced is a takeover for storage that cannot be written. The caller must keep the primary from taking writes.
	Unfenced = PromoteMode(api.PromoteStandbyRequest_UNFENCED)
)

// PromoteOptions say where and how a standby may take over.
type PromoteOptions struct {
	Mode PromoteMode
	// Expect is the [Link.Head] of links that must have been applied.
	Expect []string
	// AsApplied takes over at the applied time, and gives up whatever the backup has beyond that.
	AsApplied bool
}

// FencedAt returns the time as of which a standby has taken over from this cluster, or zero. Reads here then lack the standby's
// writes. It asks no node, and so may be 10 s out of date.
func (db *DB) FencedAt() Timestamp { return Timestamp(db.router.FencedAt()) }

// Unfence has a cluster that a switch or a fence has stopped take writes again, and reports whether it was stopped.
// Call it only if each standby's state is "following" and its URL is this cluster's backup. Any other may have taken over:
// it, and any cluster that has taken over from it, must then be kept from their clients.
func (db *DB) Unfence(ctx context.Context) (lifted bool, err error) {
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewPrimaryClient(conn).Unfence(ctx, &api.UnfenceRequest{})
		lifted = resp.GetLifted()
		return err
	})
	return lifted, err
}

// StartStandby makes an empty cluster follow the backup at a URL. It returns once the load has begun. From then on, writes fail
// with [ErrReadOnly], and reads see the primary as it was at the applied time. Only [DB.PromoteStandby] ends that.
func (db *DB) StartStandby(ctx context.Context, url string) (JobID, error) {
	id, err := db.control.StartStandby(ctx, &api.StartStandbyRequest{Job: api.NewJobID(), Url: url})
	return JobID(id), err
}

// Standby returns how far the cluster has followed its backup. It fails with [ErrNotFound] if it never was a standby.
func (db *DB) Standby(ctx context.Context) (StandbyStatus, error) {
	s, err := control.CallStandby(ctx, db.control, api.StandbyClient.GetStandby, &api.GetStandbyRequest{})
	if err != nil {
		return StandbyStatus{}, err
	}
	status := StandbyStatus{Job: JobID(s.Job), URL: s.Url, State: strings.ToLower(s.State.String()), Applied: Timestamp(s.Applied), Lag: time.Duration(s.Lag), Fenced: s.Fenced}
	if s.Problem != nil {
		status.Problem = s.Problem
	}
	return status, nil
}

// PromoteStandby applies the backup to its end, and returns once the cluster takes writes. The cluster is then exactly the
// primary as of the time that is returned. It fails with [ErrRefused] if that end cannot be read, or the [PromoteMode] does not fit
// the primary, and the standby goes on. An order ends within 20 s of its call, and with a stop of all nodes.
// After [ErrOutcomeUnknown] it may have taken effect. A repeat is safe, and then gives the same time.
func (db *DB) PromoteStandby(ctx context.Context, o PromoteOptions) (Timestamp, error) {
	mode := cmp.Or(api.PromoteStandbyRequest_Mode(o.Mode), api.PromoteStandbyRequest_TAKEOVER)
	return stamped(db.control.PromoteStandby(ctx, &api.PromoteStandbyRequest{Order: api.NewJobID(), AsApplied: o.AsApplied, Expect: o.Expect, Mode: mode}))
}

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
// It fails with [ErrRefused] if it cannot prove that time. After any other failure, repeat it. A drilled standby may call [DB.Unfence] instead.
func (db *DB) Rejoin(ctx context.Context, url string, o RejoinOptions) (Rejoined, error) {
	r, err := db.control.Rejoin(ctx, url, o.Save != nil, func(r *api.Rejoin) error { return db.saveGivenUp(ctx, r, o.Save) })
	return Rejoined{Job: JobID(r.Job), Shared: Timestamp(r.Shared), GivenUp: r.GivenUp, Repeated: r.Repeated}, err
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
