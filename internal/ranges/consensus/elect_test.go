package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoVotersElectWithFourMessagesAndNoNode(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	b.CampaignWithout(a.serial)
	b.poll(true)
	require.Equal(t, 4, w.flow(nil))
	b.propose()
	require.Equal(t, 2, w.flow(nil))
	require.True(t, b.Steady() && c.Steady())
	require.Equal(t, b.log.LastIndex(), b.machine.Progress.Index)

	b.Locate(a.serial, a.LastIndex())
	b.Recall()
	b.poll(false)
	require.Equal(t, 2, w.flow(nil))
	require.True(t, a.Steady() && b.Steady())
	w.requireSteadyUnder(b)
}

// R7
func TestASteadyVoterRefusesAShorterLog(t *testing.T) {
	w, a, b, _ := steadyWorld(t)
	a.propose()
	w.flow(appendsTo(b))
	b.CampaignWithout(a.serial)
	b.poll(true)
	w.flow(nil)
	require.False(t, b.Status().Leads)
}

// R7
func TestASteadyVoterVotesOnceInATerm(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	a.Transfer(b.serial)
	a.poll(false)
	c.CampaignWithout(b.serial)
	c.poll(true)
	w.flow(nil)
	require.True(t, b.Status().Leads)
	require.False(t, c.Status().Leads)
}

// R7
func TestASteadyCandidateAndItsVoterSpeakOnlyOnceTheirVotesAreDurable(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	b.CampaignWithout(a.serial)
	b.poll(true)
	require.Equal(t, 2, w.deliverAll(nil), "the poll and its answer")
	b.sync()
	require.Equal(t, 1, w.deliverAll(nil), "the request")
	require.False(t, b.Status().Leads)
	c.sync()
	require.Equal(t, 1, w.deliverAll(nil), "the vote")
	require.True(t, b.Status().Leads)
}

// R7: only an order lets a successor compare the logs, and a promise may be older than the leader's last entries.
func TestASteadyCandidateDoesNotCountAHandoffsVote(t *testing.T) {
	w, a, b, _ := steadyWorld(t)
	b.CampaignWithout(a.serial)
	b.poll(true)
	w.deliver(w.mail[0])
	promise := w.mail[1]
	w.mail = nil

	a.propose()
	w.flow(appendsTo(b))
	require.Greater(t, a.Status().Commit, b.LastIndex())
	a.Transfer(b.serial)
	a.poll(false)
	w.mail = nil // the order
	w.deliver(promise)
	w.flow(nil)
	if b.Status().Leads {
		b.propose()
		w.flow(nil)
	}
	require.False(t, b.Status().Leads)
}

func TestAPollDoesNotSpoilALaterHandoff(t *testing.T) {
	w, a, b, _ := steadyWorld(t)
	b.CampaignWithout(a.serial)
	b.poll(true)
	w.mail = nil
	a.Transfer(b.serial)
	a.poll(false)
	w.flow(nil)
	w.requireSteadyUnder(b)
}
