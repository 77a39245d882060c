package job

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
)

var (
	first, second = owner{node: 1, token: 11}, owner{node: 2, token: 22}
	request       = Request{ID: 7, Kind: "test", Spec: []byte("spec")}
)

func noJump(time.Duration) hlc.Timestamp { return hlc.Max }

func submitted(t *testing.T) *state {
	s := &state{now: 1000}
	require.NoError(t, s.submit(request, first, 1))
	return s
}

func TestSubmittingAgainChangesNothing(t *testing.T) {
	s := submitted(t)
	require.NoError(t, s.submit(request, second, 1))
	require.Equal(t, first.token, s.claim.Token)

	s.succeed([]byte("result"))
	require.NoError(t, s.submit(request, second, 1))
	require.Nil(t, s.claim)

	other := request
	other.Spec = []byte("other")
	require.True(t, api.HasCode(s.submit(other, second, 1), api.Code_ID_REUSED))
}

func TestOnlyALapsedClaimIsAdopted(t *testing.T) {
	s := submitted(t)
	s.now = hlc.Add(s.now, claimFor-1)
	s.adopt(second, nil, noJump)
	require.Equal(t, first.token, s.claim.Token)
	s.now++
	s.adopt(second, nil, noJump)
	require.Equal(t, second.token, s.claim.Token)
	require.Nil(t, s.record.Job.Error)
}

func TestClaimLastsWhileItsOwnersRowListsIt(t *testing.T) {
	c, renewed := submitted(t).claim, hlc.Timestamp(time.Hour)
	row := &wire.JobOwner{Renewed: renewed, Running: []*wire.JobOwner_Running{{Token: second.token}}}
	require.Equal(t, c.Due, lapsesAt(c, row, second.node))
	row.Running[0].Token = first.token
	require.Equal(t, hlc.Add(renewed, claimFor), lapsesAt(c, row, second.node))
	row.Running[0].SoleCopy = true
	require.Equal(t, hlc.Add(renewed, soleCopyClaimFor), lapsesAt(c, row, second.node))
	require.Equal(t, hlc.Add(renewed, claimFor), lapsesAt(c, row, first.node), "the owner has restarted")
}

func TestHoldEndsInFailureAfterItsLimit(t *testing.T) {
	s := submitted(t)
	s.hold(nil, time.Hour)
	require.Zero(t, s.claim.Token)
	s.now = hlc.Add(s.now, time.Hour-1)
	s.adopt(second, nil, noJump)
	require.Equal(t, api.Job_HELD, s.view().State)
	s.now++
	s.adopt(second, nil, noJump)
	require.ErrorContains(t, s.view().Error, "held for too long")
	s.undone()
	require.Equal(t, api.Job_FAILED, s.view().State)
}

// T4
func TestJumpOfTheClocksEndsNoHoldAndTakesNoSoleCopy(t *testing.T) {
	const jump = 25 * time.Hour
	held, running := submitted(t), submitted(t)
	held.hold(nil, time.Hour)
	byOldNode := held.claim.CloneVT()
	byOldNode.Due, byOldNode.HeldFor = hlc.Add(held.now, api.ImportsHeldFor), 0
	soleCopy := &wire.JobOwner{Renewed: running.now, Running: []*wire.JobOwner_Running{{Token: first.token, SoleCopy: true}}}
	for limit, c := range map[time.Duration]*wire.JobRoster_Claim{time.Hour: held.claim, api.ImportsHeldFor: byOldNode, soleCopyClaimFor: running.claim} {
		lapsedAfter := func(passed time.Duration) bool {
			return hasLapsed(c, soleCopy, second.node, hlc.Add(held.now, jump+passed), func(age time.Duration) hlc.Timestamp {
				require.Equal(t, limit, age)
				return hlc.Add(held.now, passed)
			})
		}
		require.False(t, lapsedAfter(limit-1), limit)
		require.True(t, lapsedAfter(limit), limit)
	}
}

// I9
func TestJobThatNamesNoRunIsJudgedByItsTime(t *testing.T) {
	record := submitted(t).record
	require.True(t, BeganIn(record, run.Run{ID: 1, Began: hlc.Max}))
	require.False(t, BeganIn(record, run.Run{ID: 2}), "the clocks were set back")
	record.Run = 0
	require.True(t, BeganIn(record, run.Run{ID: 2, Began: record.Job.Created - 1}))
	require.False(t, BeganIn(record, run.Run{ID: 2, Began: record.Job.Created}))
}

func TestDecisionThatOvertakesTheHoldIsNotLost(t *testing.T) {
	for _, decide := range []func(*state, owner){(*state).release, (*state).cancel} {
		s := submitted(t)
		decide(s, second)
		s.hold(nil, time.Hour)
		require.Equal(t, api.Job_RUNNING, s.view().State)
		require.Equal(t, first.token, s.claim.Token)
	}
}

// In another system, a cancel that arrived after an import's success reverted live writes.
func TestCancelAfterSuccessChangesNothing(t *testing.T) {
	for _, end := range []func(*state){func(s *state) { s.succeed(nil) }, (*state).tookEffect} {
		s := submitted(t)
		end(s)
		before := s.record.CloneVT()
		s.cancel(second)
		require.Equal(t, before.String(), s.record.String())
		require.False(t, s.claim.GetInterrupt())
	}
}

func TestFirstCauseOfFailureStands(t *testing.T) {
	s := submitted(t)
	s.fail(api.Errorf(api.Code_DAMAGED, "key \xff"))
	s.fail(errors.New("later"))
	s.cancel(second)
	s.undone()
	require.Equal(t, api.Job_FAILED, s.view().State)
	require.Equal(t, api.Code_DAMAGED, s.view().Error.Code)
	require.Equal(t, "key \uFFFD", s.view().Error.Message)
}
