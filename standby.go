package waybill

import (
	"cmp"
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// standbyPoll spaces the questions of a call that waits for a standby.
const standbyPoll = 50 * time.Millisecond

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
	// Fenced says that the promotion has left a fence, which stops the primary's writes.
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

func callStandby[Req, Resp any](ctx context.Context, db *DB, method func(api.StandbyClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (resp Resp, err error) {
	err = db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = method(api.NewStandbyClient(conn), ctx, req)
		return err
	})
	return resp, err
}

// FencedAt returns the time as of which a standby has taken over from this cluster, or zero. Reads here then lack the standby's
// writes. It asks no node, and so may be 10 s out of date.
func (db *DB) FencedAt() Timestamp { return Timestamp(db.router.FencedAt()) }

// Unfence has a cluster that a switch or a fence has stopped take writes again, and reports whether it was stopped.
// Call it only if no standby of this cluster takes writes, or is about to.
func (db *DB) Unfence(ctx context.Context) (lifted bool, err error) {
	err = db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewPrimaryClient(conn).Unfence(ctx, &api.UnfenceRequest{})
		lifted = resp.GetLifted()
		return err
	})
	return lifted, err
}

// StartStandby makes an empty cluster follow the backup at a URL. It returns once the load has begun. From then on, writes fail
// with [ErrReadOnly], and reads see the primary as it was at the applied time. Only [DB.PromoteStandby] ends that.
func (db *DB) StartStandby(ctx context.Context, url string) (JobID, error) {
	return db.startStandby(ctx, &api.StartStandbyRequest{Job: api.NewJobID(), Url: url})
}

func (db *DB) startStandby(ctx context.Context, req *api.StartStandbyRequest) (JobID, error) {
	_, err := callStandby(ctx, db, api.StandbyClient.StartStandby, req)
	return db.awaitStart(ctx, JobID(req.Job), err)
}

// awaitStart waits until a standby's job has begun to follow, unless its order has failed with err.
func (db *DB) awaitStart(ctx context.Context, id JobID, err error) (JobID, error) {
	for err == nil {
		var job Job
		job, err = db.Job(ctx, id)
		if err != nil || job.State != JobRunning {
			break
		}
		if status, _ := callStandby(ctx, db, api.StandbyClient.GetStandby, &api.GetStandbyRequest{}); status.GetJob() == uint64(id) && status.State != api.StandbyStatus_STARTING {
			return id, nil
		}
		pace.Sleep(ctx, standbyPoll)
	}
	if err != nil {
		return id, unknownIfUnanswered(id, err)
	}
	return id, db.jobResult(ctx, id, nil, &api.StandbyStatus{})
}

// Standby returns how far the cluster has followed its backup. It fails with [ErrNotFound] if it never was a standby.
func (db *DB) Standby(ctx context.Context) (StandbyStatus, error) {
	s, err := callStandby(ctx, db, api.StandbyClient.GetStandby, &api.GetStandbyRequest{})
	if err != nil {
		return StandbyStatus{}, err
	}
	status := StandbyStatus{Job: JobID(s.Job), URL: s.Url, State: strings.ToLower(s.State.String()), Applied: Timestamp(s.Applied), Lag: time.Duration(s.Lag), Fenced: s.Fenced}
	if s.Problem != nil {
		status.Problem = s.Problem
	}
	return status, nil
}

// orderPromotion lets a node before protocol 7, which knows no mode, take only the orders that want no fence.
func orderPromotion(c api.StandbyClient, ctx context.Context, req *api.PromoteStandbyRequest, _ ...grpc.CallOption) (*api.StandbyStatus, error) { //nolint:revive // It stands for a method.
	status, err := c.PromoteStandby(ctx, req)
	switch {
	case !api.HasCode(err, api.Code_REFUSED) || !strings.Contains(err.Error(), "needs protocol version"):
		return status, err
	case req.Mode == api.PromoteStandbyRequest_TAKEOVER, req.Mode == api.PromoteStandbyRequest_SWITCH:
		return nil, api.Errorf(api.Code_REFUSED, "this standby cannot fence the primary until it is upgraded: do that, or make sure that the primary takes no writes, and give --unfenced")
	}
	return c.PromoteStandby(ctx, &api.PromoteStandbyRequest{Order: req.Order, AsApplied: req.AsApplied, Expect: req.Expect})
}

// PromoteStandby applies the backup to its end, and returns once the cluster takes writes. The cluster is then exactly the
// primary as of the time that is returned. It fails with [ErrRefused] if that end cannot be read, or the [PromoteMode] does not fit
// the primary, and the standby goes on. After [ErrOutcomeUnknown] the order may stand. A repeat is safe, and gives the same time.
func (db *DB) PromoteStandby(ctx context.Context, o PromoteOptions) (Timestamp, error) {
	mode := cmp.Or(api.PromoteStandbyRequest_Mode(o.Mode), api.PromoteStandbyRequest_TAKEOVER)
	req := &api.PromoteStandbyRequest{Order: api.NewJobID(), AsApplied: o.AsApplied, Expect: o.Expect, Mode: mode}
	for {
		status, err := callStandby(ctx, db, orderPromotion, req)
		switch {
		case api.HasCode(err, api.Code_UNAVAILABLE):
			return 0, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the promotion may still take place: see `waybill standby status`, or order it again (the wait ended with: %v)", err)
		case err != nil:
			return 0, err
		case status.State == api.StandbyStatus_PROMOTED:
			return Timestamp(status.Applied), nil
		}
		pace.Sleep(ctx, standbyPoll)
	}
}
