package restore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/fence"
)

// This file has the life of an order to promote (S16). It is good for one attempt, which ends with a refusal, with a stop of all
// nodes, or soon after its caller has stopped repeating it. It is decided when the first range opens for writes.

const (
	// orderLife is how long an order lasts from its last renewal. A repeat renews it once renewAfter has passed.
	orderLife, renewAfter = 20 * time.Second, 5 * time.Second

	followAgain = "To have it follow again, run 'waybill standby promote --drill' and 'waybill standby start --rejoin', and keep it from its clients meanwhile"
)

var (
	errLapsed = api.Errorf(api.Code_REFUSED, "the order is over, since the standby has stopped or has not heard from its caller: order the promotion again")
	// These two have the code READ_ONLY, by which a cluster's status tells them from a failure to follow.
	errStranded = api.Errorf(api.Code_READ_ONLY, "an order that was broken off has left a fence. Order the promotion again or, "+
		"while 'waybill standby status' here says that it is following this backup, run 'waybill standby unfence' on the primary")
	errHeld = api.Errorf(api.Code_READ_ONLY, "its promotion was broken off just before the end, and it applies no more links. "+
		"Order the promotion again, unless the primary has gone on. %s", followAgain)
)

// order is an order to promote that has had no answer.
type order struct {
	*api.PromoteStandbyRequest
	// attempt is nil if the order was stored before the cluster had protocol.Attempts.
	attempt *wire.OrderAttempt
}

// unanswered returns the order that a policy has, or nil.
func unanswered(named *wire.StandbyPolicy) *order {
	if named.GetOrder() == nil || named.Refusal != nil {
		return nil
	}
	return &order{named.Order, named.Attempt}
}

func (o *order) is(other *order) bool {
	if o == nil || other == nil {
		return o == other
	}
	return o.Order == other.Order && o.attempt.GetId() == other.attempt.GetId()
}

// lapsed reports whether an order is over, though it has had no answer.
func (c Config) lapsed(ctx context.Context, o *order) (bool, error) {
	current, err := c.DB.Router().AwaitRun(ctx)
	if err != nil {
		return false, err
	}
	if o.attempt == nil {
		return hlc.Timestamp(api.JobIDTime(o.Order).Add(time.Millisecond).UnixNano()) < current.Began, nil
	}
	return fence.Lapsed(o.attempt, current.ID, c.DB.Router().Time()), nil
}

// post stores an order in place of the one that a policy had.
func (c Config) post(ctx context.Context, was *wire.StandbyPolicy, req *api.PromoteStandbyRequest) error {
	current, err := c.DB.Router().AwaitRun(ctx)
	if err != nil {
		return err
	}
	hasAttempts, err := c.Has(ctx, protocol.Attempts)
	if err != nil {
		return err
	}
	return c.EditPolicy(ctx, func(p *wire.Policy) error {
		named := p.GetStandby()
		if named.GetOrder().GetOrder() != was.Order.GetOrder() || !Following(p) {
			return nil
		}
		named.Order, named.Refusal = req, nil
		if hasAttempts {
			named.Attempt = &wire.OrderAttempt{Id: api.NewJobID(), Run: uint64(current.ID), Until: hlc.Add(c.DB.Router().Time(), orderLife)}
		}
		return nil
	})
}

// renew puts off the deadline of an order whose caller still waits, unless it has passed.
func (c Config) renew(ctx context.Context, o *order) error {
	if o.attempt == nil || hlc.Add(c.DB.Router().Time(), orderLife-renewAfter) < o.attempt.Until {
		return nil
	}
	return c.EditPolicy(ctx, func(p *wire.Policy) error {
		stored, now := unanswered(p.GetStandby()), c.DB.Router().Time()
		if o.is(stored) && now <= stored.attempt.Until {
			stored.attempt.Until = hlc.Add(now, orderLife)
		}
		return nil
	})
}

// goodOrder returns the order that the standby is to obey, or nil. It answers one that has lapsed.
func (s *standby) goodOrder(ctx context.Context) (*order, *wire.StandbyPolicy, error) {
	p, err := s.ReadPolicy(ctx)
	named := p.GetStandby()
	if named.GetPromoted() != 0 {
		return nil, nil, errPromoted
	}
	o := unanswered(named)
	if o == nil {
		return nil, named, err
	}
	lapsed, err := s.lapsed(ctx, o)
	if lapsed {
		s.refuse(ctx, o, errLapsed)
	}
	if lapsed || err != nil {
		return nil, named, err
	}
	return o, named, nil
}

// pendingOrder is goodOrder for the job's own goroutine. It notes an attempt that is over.
func (s *standby) pendingOrder(ctx context.Context) (*order, error) {
	o, named, err := s.goodOrder(ctx)
	if o == nil && named.GetAttempt() != nil && leavesFence(named.Order) {
		s.unsettled = named.Attempt.Id
	}
	return o, err
}

// unlessOrdered does some work, but breaks off with errOrdered once the order to obey is no longer the known one.
func (s *standby) unlessOrdered(ctx context.Context, known *order, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		for pace.Sleep(ctx, pollEvery) {
			if o, _, err := s.goodOrder(ctx); err == nil && !o.is(known) {
				cancel(errOrdered)
			}
		}
	})
	if err := work(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// refuse answers an order. If that fails, the order is tried again.
func (s *standby) refuse(ctx context.Context, o *order, why error) {
	_ = s.EditPolicy(ctx, func(p *wire.Policy) error {
		if o.is(unanswered(p.GetStandby())) {
			p.Standby.Refusal = storable(why)
			if p.Standby.Refusal.Code != api.Code_DAMAGED {
				p.Standby.Refusal.Code = api.Code_REFUSED // A caller would take UNAVAILABLE for no answer.
			}
		}
		return nil
	})
}

// checkGood fails with errOrdered if an order is over, or another has taken its place.
func (s *standby) checkGood(ctx context.Context, o *order) error {
	current, _, err := s.goodOrder(ctx)
	if err == nil && !o.is(current) {
		return errOrdered
	}
	return err
}

// agree makes sure of the ranges and the primary, and returns the fence if the order wants one.
func (s *standby) agree(ctx context.Context, o *order) (*chainpb.Word, error) {
	if err := s.checkLevel(ctx); err != nil {
		return nil, err
	}
	left, err := s.leaveFence(ctx, o)
	if err != nil {
		return nil, err
	}
	return left, s.checkGood(ctx, o)
}

// settleWords calls off a switch that is over. It returns errStranded for as long as the fence of such an attempt stops the primary.
func (s *standby) settleWords(ctx context.Context) error {
	if s.unsettled == s.settled {
		return nil
	}
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), silence)
	defer cancel()
	store, err := s.Blobs(ctx, s.req.Url)
	if err != nil {
		return nil //nolint:nilerr // The following reports that.
	}
	t := s.newTalk(store, &order{})
	switch {
	case t.callOff(ctx, errLapsed) != nil:
	case t.said(chainpb.Word_FENCE):
		return errStranded
	default:
		s.settled = s.unsettled
	}
	return nil
}

// openForWrites decides the promotion of a closed standby. It fails until an order is good for that.
func (s *standby) openForWrites(ctx context.Context) error {
	at, first := s.saved.Standby, span.Key(keys.BackedUp.Start)
	state, err := s.DB.Router().Do(ctx, &wire.Request{Key: first.Start, End: first.End, Observe: &wire.Observe{}})
	if err != nil || !state.Standby {
		return err
	}
	o, _, err := s.goodOrder(ctx)
	switch {
	case errors.Is(err, errPromoted):
		return nil
	case err != nil:
		return err
	case o == nil:
		return errHeld
	}
	if o.Order != at.Obeyed.GetOrder() || at.Fence != nil && at.Fence.Order != o.attempt.GetId() {
		if err := s.adopt(ctx, o); err != nil {
			return err
		}
	}
	// A range that is down must not open when it returns, long after the order.
	return s.unlessOrdered(ctx, o, func(ctx context.Context) error {
		return s.tell(ctx, first, &wire.ImportStep{Step: wire.ImportStep_END, Timestamp: at.Applied})
	})
}

// adopt has a later order finish a promotion that an earlier one has begun. It starts afresh with the primary.
func (s *standby) adopt(ctx context.Context, o *order) error {
	var left *chainpb.Word
	err := s.unlessOrdered(retry.WithPatience(ctx, stretchPatience), o, func(ctx context.Context) (err error) {
		// A drill loses nothing, and a fence's exchange finds out what the primary has.
		if len(o.Expect) > 0 || o.Mode == api.PromoteStandbyRequest_UNFENCED && !o.AsApplied {
			if err := s.checkClosedTerms(ctx, o); err != nil {
				return err
			}
		}
		left, err = s.leaveFence(ctx, o)
		return err
	})
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, errOrdered) && !errors.Is(err, errInterrupted) {
			s.refuse(ctx, o, err)
		}
		return errHeld
	}
	at := s.saved.Standby
	at.Obeyed, at.Fence, at.Problem = o.PromoteStandbyRequest, left, nil
	if err := s.checkpoint(ctx); err != nil {
		at.Obeyed = nil // Only what is saved counts.
		return err
	}
	return s.checkGood(ctx, o)
}

func (s *standby) checkClosedTerms(ctx context.Context, o *order) error {
	if err := s.checkTerms(ctx, s.req.Url, o.PromoteStandbyRequest, s.saved.Standby.Applied); err != nil {
		return api.Errorf(api.Code_REFUSED, "an earlier order has left this cluster at %s, where it applies no more links: %v. "+
			"To take over there, use --as-applied. %s", hlc.Format(s.saved.Standby.Applied), err, followAgain)
	}
	return nil
}
