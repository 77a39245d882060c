package chain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// B11. Bug 4241.
func TestChainExpiresOnlyInFavourOfOneThatHasAllItsKeys(t *testing.T) {
	s := shelf{}
	s.add(t, nil, true, 10)
	s.add(t, between("", "m"), true, 20)
	s.add(t, between("m", ""), true, 30)
	require.Empty(t, Assemble(s).Expirable(hlc.Max))

	s.add(t, nil, true, 40)
	c := Assemble(s)
	require.Equal(t, []uint32{1, 2, 3}, c.Expirable(hlc.Max))
	heirs, _ := c.Heirs(c[0], nil)
	require.Len(t, heirs, 1)
	require.EqualValues(t, 4, heirs[0].Number, "it is the one that an expiry reads back")
}

func filledAt15(m *chainpb.Manifest) {
	m.Reverted = []*chainpb.Reverted{{Until: 15, BeforeFill: true}}
}

func requireBlank(t *testing.T, c Catalog, at hlc.Timestamp) {
	t.Helper()
	_, err := c.PlanState(at, between("a", "m"))
	require.True(t, api.HasCode(err, api.Code_NOT_COVERED), err)
}

// Bug 4240.
func TestBaseStillNamesTheTimesOfAnEarlierChainThatHaveNoState(t *testing.T) {
	s := shelf{}
	s.add(t, nil, true, 10)
	s.add(t, between("a", "m"), true, 20, filledAt15)
	s.add(t, nil, false, 30)
	c := Assemble(s)
	base, _ := c[1].DraftBase(1)
	c[1] = c[1].Rebased(base)
	requireBlank(t, c, 10)
}

// Bug 4240.
func TestChainStaysWhileItAloneNamesAnothersTimesThatHaveNoState(t *testing.T) {
	s := shelf{}
	s.add(t, nil, true, 10)
	s.add(t, between("a", "m"), true, 20, filledAt15)
	s.add(t, between("a", "m"), true, 30)
	c := Assemble(s)
	requireBlank(t, c.Without(c.Expirable(hlc.Max)), 10)
	require.Equal(t, []uint32{2}, c.Without([]uint32{1}).Expirable(hlc.Max))

	s.add(t, nil, false, 40, filledAt15)
	require.Equal(t, []uint32{2}, Assemble(s).Expirable(hlc.Max))
}

// B12. Bug 4242.
func TestJoinsChangeNothingThatIsSaidOfAnyTime(t *testing.T) {
	const links = 1100
	s := shelf{}
	s.add(t, nil, true, 10)
	c := Assemble(s)
	for number := uint32(1); number < links; number++ {
		m := c[0].Last().CloneVT()
		m.Link, m.Start, m.End, m.Introduced = number, m.End, m.End+10, nil
		switch number {
		case 1:
			m.Setup = &chainpb.Setup{Indexes: []*chainpb.IndexDefinition{{Name: "by-port"}}}
		case 40:
			m.Setup.Indexes = nil
		case 100:
			m.Setup.Settings = []*chainpb.Setting{{Name: "history", Value: "1h"}}
		case 150:
			m.RunBegan = m.End - 5
		case 200:
			m.Setup.Revocations = []*chainpb.Revocation{{Serial: "1"}}
		}
		c[0].Links = append(c[0].Links, Link{m, Hash(Encode(m))})
	}
	answers := func() (all []string) {
		for at := hlc.Timestamp(12); at < 2500; at += 2 {
			plan, err := c.Plan(at, nil)
			require.NoError(t, err)
			all = append(all, fmt.Sprint(at, plan.Setup, c.IndexesAt(plan), c.CheckBare(at, false)))
		}
		return all
	}
	want := answers()
	for runs := c[0].Joins(1); len(runs) > 0; runs = c[0].Joins(1) {
		joined, _ := c[0].DraftJoined(runs[0])
		c[0].Links = slices.Replace(c[0].Links, c[0].index(runs[0].First), c[0].index(runs[0].Last)+1, Link{joined, c[0].link(runs[0].Last).Hash})
	}
	require.Less(t, len(c[0].Links), 25)
	for i, got := range answers() {
		require.Equal(t, want[i], got)
	}
}
