package job

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// outlive has a job's owner end, and reports whether it got another.
func (s *state) outlive() bool {
	heir := owner{node: 2, token: s.claim.Token + 2}
	s.now = hlc.Add(s.now, claimFor)
	s.adopt(heir, nil, noJump)
	return s.claim.Token == heir.token
}

func TestJobThatKeepsEndingItsOwnerFailsAndIsThenParked(t *testing.T) {
	s := submitted(t)
	for range maxOwnersLost {
		require.Nil(t, s.record.Job.Error)
		require.True(t, s.outlive())
	}
	require.Contains(t, s.record.Job.Error.GetMessage(), "nodes in a row ended")
	for range undoOwners - 1 {
		require.True(t, s.outlive())
	}
	for range 3 {
		require.False(t, s.outlive())
		require.True(t, s.view().Parked)
	}

	s.cancel(second)
	require.Equal(t, second.token, s.claim.Token)
	require.False(t, s.view().Parked)
	require.False(t, s.outlive(), "it had one more try")
}

func TestJobPastItsDecisionIsParkedWithItsOutcome(t *testing.T) {
	s := submitted(t)
	s.tookEffect()
	for range maxOwnersLost - 1 {
		require.True(t, s.outlive())
	}
	require.False(t, s.outlive())
	require.Nil(t, s.record.Job.Error)

	s.cancel(second)
	s.succeed(nil)
	require.Equal(t, api.Job_SUCCEEDED, s.view().State)
}
