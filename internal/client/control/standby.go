package control

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// standbyPoll spaces the questions of a call that waits for a standby.
const standbyPoll = 50 * time.Millisecond

// CallStandby makes a call that is safe to repeat.
func CallStandby[Req, Resp any](ctx context.Context, c Client, method func(api.StandbyClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (resp Resp, err error) {
	err = c.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = method(api.NewStandbyClient(conn), ctx, req)
		return err
	})
	return resp, err
}

// StartStandby orders a standby's job, and returns it once it has begun to follow.
func (c Client) StartStandby(ctx context.Context, req *api.StartStandbyRequest) (uint64, error) {
	_, err := CallStandby(ctx, c, api.StandbyClient.StartStandby, req)
	return c.awaitStart(ctx, req.Job, err)
}

// awaitStart waits until a standby's job has begun to follow, unless its order has failed with err.
func (c Client) awaitStart(ctx context.Context, id uint64, err error) (uint64, error) {
	for err == nil {
		var job *api.Job
		job, err = c.GetJob(ctx, id, false)
		if err != nil || Stopped(job) {
			break
		}
		if status, _ := CallStandby(ctx, c, api.StandbyClient.GetStandby, &api.GetStandbyRequest{}); status.GetJob() == id && status.State != api.StandbyStatus_STARTING {
			return id, nil
		}
		pace.Sleep(ctx, standbyPoll)
	}
	if err != nil {
		return id, UnknownIfUnanswered(id, err)
	}
	return id, c.JobResult(ctx, id, nil, &api.StandbyStatus{})
}

// PromoteStandby repeats an order until the cluster takes writes, and returns the time of the takeover.
func (c Client) PromoteStandby(ctx context.Context, req *api.PromoteStandbyRequest) (uint64, error) {
	for {
		status, err := CallStandby(ctx, c, orderPromotion, req)
		switch {
		case api.HasCode(err, api.Code_UNAVAILABLE):
			return 0, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the promotion may still take place: see `waybill standby status`, or order it again (the wait ended with: %v)", err)
		case err != nil:
			return 0, err
		case status.State == api.StandbyStatus_PROMOTED:
			return status.Applied, nil
		}
		pace.Sleep(ctx, standbyPoll)
	}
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
