package live

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/rescue"
)

const (
	callsAtOnce = 16
	// surveyTime bounds the wait for a survivor before anything has changed, and stepTime afterwards, when it may be restarting.
	surveyTime = 15 * time.Second
	stepTime   = time.Minute
	// A plan may meet a split or an election that its surveys missed.
	planTries = 5
	planPause = 500 * time.Millisecond
)

var stepTries = retry.Policy{First: 50 * time.Millisecond, Max: time.Second}

// Coordinator implements [api.RecoveriesServer].
type Coordinator struct {
	api.UnimplementedRecoveriesServer
	Members *member.Table
	Clock   *hlc.Clock
	RPC     rpc.Options
	// Go runs a task until the node stops.
	Go func(func(context.Context))
}

// Recover goes on without its caller, since the lost nodes may have been given up.
func (c *Coordinator) Recover(ctx context.Context, req *api.RecoverRequest) (*api.Recovery, error) {
	r := &run{Coordinator: c, req: req}
	if err := r.findMembers(); err != nil {
		return nil, err
	}
	plan, surveys, err := r.preview(ctx)
	if err != nil {
		return nil, api.Errorf(api.Code_REFUSED, "%v", err)
	}
	unfinished := func(s *rescue.Survey) bool { return s.Running.Pending != 0 || s.Order != nil && s.Order.Done == 0 }
	if len(plan.Changes) == 0 && (!req.KeepPartial || !slices.ContainsFunc(surveys, unfinished)) {
		return rescue.LastReport(surveys, r.named), nil
	} else if !req.KeepPartial {
		return plan.Report(), nil
	}
	var report *api.Recovery
	ended := make(chan error, 1)
	c.Go(func(ctx context.Context) {
		var err error
		report, err = r.recover(ctx, plan)
		ended <- err
	})
	select {
	case err = <-ended:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return nil, api.Errorf(api.Code_OUTCOME_UNKNOWN, "the recovery has begun, and is not finished: %v. See to that, and repeat the command", err)
	}
	return report, nil
}

// run is one call of Recover.
type run struct {
	*Coordinator
	req *api.RecoverRequest
	// lost are all nodes without a survey, and toGiveUp their stores.
	lost      []uint32
	toGiveUp  []wire.StoreID
	survivors []wire.StoreID
	// named are the stores that the operator means.
	named []wire.StoreID
}

// findMembers counts a node that an earlier call has given up as lost until it has rejoined, and then as a survivor, whether or not it is named.
func (r *run) findMembers() error {
	if len(r.req.Lost) == 0 {
		return api.Errorf(api.Code_INVALID, "name the nodes that are lost")
	}
	for _, node := range r.req.Lost {
		if r.Members.Node(node) == nil {
			return api.Errorf(api.Code_REFUSED, "the cluster has no node %d", node)
		}
	}
	for _, m := range r.Members.Members() {
		node := wire.NodeOf(m.Store)
		named, before := slices.Contains(r.req.Lost, node), wire.NewStoreID(node, max(wire.LifeOf(m.Store), 1)-1)
		meant := before
		switch followsLost := before != m.Store && member.Among(r.Members.GivenUp(), before); {
		case followsLost && member.Unborn(m):
			r.lost, r.toGiveUp = append(r.lost, node), append(r.toGiveUp, before)
		case !named || followsLost && r.Members.Live(m.Store):
			r.survivors = append(r.survivors, m.Store)
		case r.Members.Live(m.Store):
			return api.Errorf(api.Code_REFUSED, "node %d is not lost: it has been heard from within the last seconds", node)
		default:
			r.lost, r.toGiveUp, meant = append(r.lost, node), append(r.toGiveUp, m.Store), m.Store
		}
		if named {
			r.named = append(r.named, meant)
		}
	}
	return nil
}

// preview makes every refusal that can be foreseen, since the first step that follows cannot be undone.
func (r *run) preview(ctx context.Context) (plan *rescue.Plan, surveys []*rescue.Survey, err error) {
	for range planTries {
		if surveys, _, err = r.survey(ctx, wire.RecoveryStep_SURVEY, surveyTime); err != nil {
			return nil, nil, fmt.Errorf("%w. Start that node or, if its data is gone for good, name it in --lost too", err)
		}
		if plan, err = r.plan(surveys); err == nil || !pace.Sleep(ctx, planPause) {
			break
		}
	}
	if err != nil || len(plan.Changes) == 0 {
		return plan, surveys, err
	}
	if r.req.KeepPartial {
		_, err = plan.Shares(r.Clock.Trusted())
	}
	return plan, surveys, cmp.Or(plan.CheckRunning(ctx), err)
}

// plan applies the operator's choices.
func (r *run) plan(surveys []*rescue.Survey) (*rescue.Plan, error) {
	plan, err := rescue.NewPlan(surveys, r.lost)
	if err != nil {
		return nil, err
	}
	plan.RPC = r.RPC
	if err := plan.ChooseOddRows(r.req.OddRows); err != nil || !r.req.KeepPartial || len(plan.Changes) == 0 {
		return plan, err
	}
	if !r.req.AllowRepeats {
		err = plan.CheckOlderCommits()
	}
	return plan, cmp.Or(err, plan.ChoosePartial(r.req.AllowRepeats))
}

func (r *run) recover(ctx context.Context, foreseen *rescue.Plan) (_ *api.Recovery, err error) {
	// With no change foreseen, there is only an earlier call's work to finish.
	mayChange := len(foreseen.Changes) > 0
	if mayChange {
		if err := r.giveUpLost(ctx); err != nil {
			return nil, err
		}
	}
	for try := range planTries {
		began := time.Now()
		err = r.change(ctx, mayChange)
		if passing := api.HasCode(err, api.Code_CONFLICT) || api.HasCode(err, api.Code_REFUSED); !passing || try == planTries-1 {
			break
		}
		// Another coordinator may have overtaken this one, and needs as long for its own try.
		pause := planPause + 2*time.Since(began)
		pace.Sleep(ctx, pause+rand.N(pause))
	}
	for marking := err == nil; marking; marking = api.HasCode(err, api.Code_CONFLICT) {
		_, err = r.step(ctx, &wire.RecoveryStep{Kind: wire.RecoveryStep_AWAIT}, stepTime, nil)
	}
	if err != nil {
		return nil, err
	}
	surveys, _, err := r.survey(ctx, wire.RecoveryStep_SURVEY, stepTime)
	if err != nil {
		return nil, err
	}
	report := rescue.LastReport(surveys, r.named)
	report.Done = true // With no range in it, the nodes have been given up all the same.
	return report, nil
}

// giveUpLost returns once the lost nodes serve nothing, even if they are only cut off (R21).
func (r *run) giveUpLost(ctx context.Context) error {
	for _, kind := range []wire.RecoveryStep_Kind{wire.RecoveryStep_EXPECT, wire.RecoveryStep_GIVE_UP, wire.RecoveryStep_END_ATTEMPTS} {
		if _, err := r.step(ctx, &wire.RecoveryStep{Kind: kind, Lost: r.toGiveUp}, stepTime, nil); err != nil {
			return err
		}
	}
	pace.Sleep(ctx, member.LeaseEndsWithin(len(r.Members.Everyone())))
	return ctx.Err()
}

// change has all survivors carry out one plan. It fails with CONFLICT if another try may succeed.
func (r *run) change(ctx context.Context, mayChange bool) error {
	surveys, tickets, err := r.survey(ctx, wire.RecoveryStep_CLAIM, stepTime)
	if err != nil {
		return err
	}
	if begun := rescue.Begun(surveys); begun != 0 {
		_, err := r.step(ctx, &wire.RecoveryStep{Kind: wire.RecoveryStep_CARRY_OUT, Plan: begun, Begun: true}, stepTime, nil)
		return cmp.Or(err, error(errOvertaken))
	}
	plan, err := r.plan(surveys)
	if err != nil {
		return err
	}
	shares := map[wire.StoreID][]byte{}
	var id uint64
	if mayChange && len(plan.Changes) > 0 {
		all, err := plan.Shares(r.Clock.Trusted())
		if err != nil {
			return err
		}
		for store, own := range all {
			shares[store], _ = json.Marshal(own) // It always has a JSON form.
			id = own.Order.Plan
		}
	}
	prepare := func(shares map[wire.StoreID][]byte, within time.Duration) error {
		_, err := r.step(ctx, &wire.RecoveryStep{Kind: wire.RecoveryStep_PREPARE}, within, func(step *wire.RecoveryStep) {
			step.Ticket, step.Share = tickets[step.Store], shares[step.Store]
		})
		return err
	}
	if err = prepare(shares, stepTime); err != nil {
		_ = prepare(nil, surveyTime) // A plan that was wrong may withhold a replica that a sound range needs. The next one frees it too.
	} else if id != 0 {
		_, err = r.step(ctx, &wire.RecoveryStep{Kind: wire.RecoveryStep_CARRY_OUT, Plan: id}, stepTime, nil)
	}
	return err
}

func (r *run) survey(ctx context.Context, kind wire.RecoveryStep_Kind, within time.Duration) (surveys []*rescue.Survey, tickets map[wire.StoreID]uint64, _ error) {
	answers, err := r.step(ctx, &wire.RecoveryStep{Kind: kind}, within, nil)
	tickets = map[wire.StoreID]uint64{}
	for i := 0; i < len(answers) && err == nil; i++ {
		survey := &rescue.Survey{}
		err = json.Unmarshal(answers[i].Survey, survey)
		surveys, tickets[r.survivors[i]] = append(surveys, survey), answers[i].Ticket
	}
	return surveys, tickets, err
}

// step has each survivor take one, and returns the answers in their order. One survivor's failure stops no other.
func (r *run) step(ctx context.Context, common *wire.RecoveryStep, within time.Duration, adapt func(*wire.RecoveryStep)) ([]*wire.RecoveryAnswer, error) {
	answers := make([]*wire.RecoveryAnswer, len(r.survivors))
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for i, store := range r.survivors {
		step := common.CloneVT()
		if step.Cluster, step.Store = r.Members.Cluster(), store; adapt != nil {
			adapt(step)
		}
		calls.Go(func() (err error) {
			limited, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			for range stepTries.Attempts(limited) {
				if answers[i], err = r.call(limited, step); err == nil || api.HasCode(err, api.Code_CONFLICT) {
					break
				}
			}
			if answers[i] == nil {
				failure := api.AsError(cmp.Or(err, limited.Err()))
				return api.Errorf(failure.Code, "node %d has not taken the recovery's step %q: %s", wire.NodeOf(store), strings.ToLower(step.Kind.String()), failure.Message)
			}
			return nil
		})
	}
	return answers, calls.Wait()
}

func (r *run) call(ctx context.Context, step *wire.RecoveryStep) (*wire.RecoveryAnswer, error) {
	address, known := r.Members.Address(step.Store)
	if !known {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "it has lost its store, or left the cluster")
	}
	conn, err := rpc.Dial(address, r.RPC)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return wire.NewSurvivorsClient(conn).Step(ctx, step)
}
