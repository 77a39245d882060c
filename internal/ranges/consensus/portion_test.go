package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestAPortionTakesTwoMessagesAndNoNode(t *testing.T) {
	w, a, _, c := steadyWorld(t)
	a.propose()
	a.Withhold(c.serial) // That entry is still on its way.
	for range 300 {
		a.propose()
	}
	w.flow(nil)
	upTo, ok := a.SendPortion()
	require.True(t, ok)
	a.poll(false)
	require.Equal(t, 2, w.flow(nil))
	require.Equal(t, []uint64{a.LastIndex(), a.LastIndex()}, []uint64{upTo, c.machine.Progress.Index})
	aside, _ := a.Aside()
	require.Equal(t, c.serial, aside)
	require.True(t, a.Steady() && c.Steady())
}

func TestANewLeaderSuppliesWhatItsVoterLacksWithoutANode(t *testing.T) {
	w, a, b, c := steadyWorld(t)
	a.propose()
	w.flow(appendsTo(c))
	ofA := func(m *wire.RangeMessage) bool { return m.To == a.serial || m.From == a.serial }
	b.CampaignWithout(a.serial)
	b.poll(false)
	w.flow(ofA)
	b.Supply(c.serial, c.LastIndex())
	b.propose()
	require.Equal(t, b.serial, b.Status().Leader)
	w.flow(ofA)
	require.Equal(t, b.LastIndex(), b.machine.Progress.Index)
	require.True(t, b.Steady() && c.Steady())
}
