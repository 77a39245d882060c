package live

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

// errOvertaken has the coordinator begin again from a claim.
var errOvertaken = api.Errorf(api.Code_CONFLICT, "the store has changed or restarted since its survey, or another recovery has begun")

// Step implements [wire.SurvivorsServer].
func (s *Survivor) Step(ctx context.Context, step *wire.RecoveryStep) (*wire.RecoveryAnswer, error) {
	if step.Cluster != s.Members.Cluster() || step.Store != s.Members.Self() {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "another store runs at that address")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.open, cancel)()
	switch step.Kind {
	case wire.RecoveryStep_SURVEY:
	case wire.RecoveryStep_AWAIT:
		s.led.Store(nil)
		return &wire.RecoveryAnswer{}, s.awaitMarks(ctx)
	default:
		s.led.Store(new(time.Now()))
	}
	return s.take(ctx, step)
}

// awaitMarks fails with CONFLICT while the outcomes are being marked. That takes longer the more there are, so it has no limit.
func (s *Survivor) awaitMarks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime/4)
	defer cancel()
	switch err := s.Await(ctx); {
	case err == nil:
		return nil
	case s.pending.Load() != nil:
		return errUnderWay
	}
	return api.Errorf(api.Code_CONFLICT, "the outcomes are still being marked")
}

func (s *Survivor) take(ctx context.Context, step *wire.RecoveryStep) (_ *wire.RecoveryAnswer, err error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	switch step.Kind {
	case wire.RecoveryStep_SURVEY:
		survey, err := s.survey()
		return answerWith(survey, 0), err
	case wire.RecoveryStep_EXPECT:
		err = s.remember(lostStores{member.Union(s.lost.Expected, step.Lost), s.lost.GivenUp})
	case wire.RecoveryStep_GIVE_UP:
		err = s.remember(lostStores{s.lost.Expected, member.Union(s.lost.GivenUp, step.Lost)})
	case wire.RecoveryStep_END_ATTEMPTS:
		// Each client's connections end once it hears of the recovery, so a repeat is usual. It must not put more commits in doubt.
		// A repeat names no store whose node has rejoined, though the first call may not have come this far.
		if givenUp := member.Union(s.Members.GivenUp(), step.Lost); !slices.Equal(s.endedFor, givenUp) {
			s.attemptsEnded.Store(new(time.Now()))
			s.endedFor = givenUp
		}
	case wire.RecoveryStep_CLAIM:
		return s.claim()
	case wire.RecoveryStep_PREPARE:
		err = s.prepare(ctx, step)
	case wire.RecoveryStep_CARRY_OUT:
		err = s.carryOut(ctx, step)
	default:
		err = api.Errorf(api.Code_INVALID, "a recovery has no step %d", step.Kind)
	}
	return &wire.RecoveryAnswer{}, err
}

func answerWith(survey *rescue.Survey, ticket uint64) *wire.RecoveryAnswer {
	text, _ := json.Marshal(survey) // It always has a JSON form.
	return &wire.RecoveryAnswer{Survey: text, Ticket: ticket}
}

func (s *Survivor) remember(lost lostStores) error {
	if err := lost.save(s.Store); err != nil {
		return err
	}
	s.lost = lost
	s.Members.Expect(lost.Expected)
	s.Members.GiveUp(lost.GivenUp)
	return nil
}

func (s *Survivor) survey() (*rescue.Survey, error) {
	activity, err := s.replicas.Activity()
	if err != nil {
		return nil, err
	}
	running := rescue.Running{AttemptsEnded: s.lastOutdated()}
	running.Heard = slices.DeleteFunc(s.Members.Stores(), func(store wire.StoreID) bool { return !s.Members.Live(store) })
	if own := s.pending.Load(); own != nil {
		running.Pending = own.Order.Plan
	}
	return rescue.TakeRunning(s.Store, s.Members.Since(0), s.Clock.Trusted(), running, activity, s.wanted)
}

// claim makes way for another plan. Once all survivors have done that, and none has begun the last one, none ever will (R23).
func (s *Survivor) claim() (_ *wire.RecoveryAnswer, err error) {
	s.ticket = 0
	if own := s.pending.Load(); own != nil && !own.Claimed {
		claimed := *own
		claimed.Claimed = true
		if err := s.keep(&claimed); err != nil {
			return nil, err
		}
	}
	if s.claimed, err = s.survey(); err != nil {
		return nil, err
	}
	s.ticket = rand.Uint64() | 1
	return answerWith(s.claimed, s.ticket), nil
}

func (s *Survivor) keep(own *share.Share) error {
	if err := own.Save(s.Store.Disk, s.Store.Paths); err != nil {
		return err
	}
	s.pending.Store(own)
	pace.Signal(s.prepared)
	return nil
}

func (s *Survivor) prepare(ctx context.Context, step *wire.RecoveryStep) (err error) {
	var own *share.Share
	if len(step.Share) > 0 {
		if err := json.Unmarshal(step.Share, &own); err != nil {
			return err
		}
	}
	last := s.pending.Load()
	switch {
	case s.ticket == 0 || step.Ticket != s.ticket || last != nil && s.hasBegun(last) || s.Gate.Order().Plan != planOf(s.claimed):
		return errOvertaken
	case last != nil && own != nil && last.Order.Plan == own.Order.Plan:
		return nil
	}
	if err := s.drop(); err != nil || own == nil {
		return err
	}
	if err = s.withhold(ctx, own); err == nil {
		err = s.keep(own)
	}
	if err == nil { // From now on, a backup waits for the recovery.
		err = s.endJobs(ctx, own.Changed)
	}
	if err != nil {
		return errors.Join(err, s.drop())
	}
	return nil
}

func planOf(survey *rescue.Survey) uint64 {
	if survey.Order == nil {
		return 0
	}
	return survey.Order.Plan
}

// drop ends a share that has been carried out, or never will be, and starts the replicas that it withheld.
func (s *Survivor) drop() error {
	if err := share.Remove(s.Store.Disk, s.Store.Paths); err != nil {
		return err
	}
	own, withheld := s.pending.Swap(nil), s.withheld
	switch s.withheld, s.inherited = nil, false; {
	case withheld == nil:
		return nil
	case own != nil && s.hasBegun(own):
		return withheld.Restart()
	}
	return withheld.Return()
}

// withhold makes sure that the plan was made from what the store has now, and will have until it carries that out.
func (s *Survivor) withhold(ctx context.Context, own *share.Share) (err error) {
	defer func() { s.wanted = span.NewSet(slices.Concat(s.wanted, own.Withheld)...) }()
	if s.withheld, err = s.replicas.Withhold(ctx, own.Withheld); err != nil {
		return api.Errorf(api.Code_CONFLICT, "%v", err)
	}
	now, err := s.survey()
	if err == nil && !now.AgreesIn(s.claimed, span.NewSet(slices.Concat(own.Changed, own.Withheld)...)) {
		err = errOvertaken
	}
	return err
}

// endJobs has jobs begin again from what is stored, since their owners may remember what is lost. An import asks the ranges
// what they have before it commits (I8), and may have the only copy of its input. So it goes on, unless its own record may go back (I9).
func (s *Survivor) endJobs(ctx context.Context, changed span.Set) error {
	tables := slices.ContainsFunc(changed, keys.Systems.Overlaps)
	return s.node.Jobs.Relinquish(ctx, func(kind string) bool { return tables || kind != api.KindImport })
}

func (s *Survivor) carryOut(ctx context.Context, step *wire.RecoveryStep) error {
	own := s.pending.Load()
	switch mine := own != nil && own.Order.Plan == step.Plan; {
	case !mine && s.Gate.Order().Plan == step.Plan:
		return nil
	case !mine && step.Begun:
		return nil // It has joined since.
	case !mine || own.Claimed && !step.Begun && !s.hasBegun(own):
		return errOvertaken
	}
	if err := s.checkDisk(ctx, own); err != nil {
		return err
	}
	if err := s.Gate.Begin(own.Order); err != nil {
		return err
	}
	if err := own.CarryOut(ctx, s.Store, s.Clock.Trusted()); err != nil {
		return err
	}
	for _, r := range own.Spent {
		if r.Kept || len(r.Cuts) > 0 {
			s.Logger.Warn("a range goes on from this node's replica alone, and may have lost writes", "range", r.ID)
		}
	}
	return s.drop()
}

// checkDisk stands in for the wait of an only voter after a start (R6). A copy of the disk from before now would carry the share out again.
func (s *Survivor) checkDisk(ctx context.Context, own *share.Share) error {
	for _, peer := range own.Survivors {
		if _, member := s.Members.Address(peer); s.inherited && member && peer != s.Members.Self() {
			if err := s.node.Greet(ctx, peer); err != nil {
				return api.Errorf(api.Code_UNAVAILABLE, "it has restarted, and node %d has yet to check its disk: %v", wire.NodeOf(peer), err)
			}
		}
	}
	return nil
}
