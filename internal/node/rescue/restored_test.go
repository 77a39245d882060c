package rescue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// X7: the own IDs have one survivor, and the users' keys before "m" were restored at 50.
func TestPlanFindsTheRestoresWhoseOutcomesAreLost(t *testing.T) {
	restored := func(r *Replica) { r.Floor, r.Restores = 90, []hlc.Timestamp{50} }
	for name, c := range map[string]struct {
		reached hlc.Timestamp
		// rest describes the range of the other keys, which has no replica left if this is nil.
		rest    func(*Replica)
		whole   hlc.Timestamp
		refused bool
	}{
		"all keys were restored":          {20, restored, 49, true},
		"the own IDs have the restore":    {50, restored, 0, false},
		"the rest has passed without it":  {20, func(r *Replica) { r.Floor = 50 }, 0, false},
		"the rest has not come so far":    {20, func(r *Replica) { r.Floor = 49 }, 49, true},
		"the rest may have lost it":       {20, func(r *Replica) { r.Floor, r.Recovered = 90, 60 }, 49, true},
		"the rest awaits an outcome":      {20, func(r *Replica) { r.Floor, r.Imports = 90, []uint64{7} }, 49, true},
		"the rest remembers a later one":  {20, func(r *Replica) { r.Floor, r.Restores = 90, []hlc.Timestamp{70} }, 49, true},
		"the rest has yet to be restored": {50, nil, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			replicas := []*Replica{on(1, 4, 1, "", "m", 1, 2, 3).with(restored), on(2, 4, 1, "", "m", 1, 2, 3).with(restored)}
			if c.rest != nil {
				replicas = append(replicas, on(1, 9, 1, "m", "", 1, 2, 3).with(c.rest), on(2, 9, 1, "m", "", 1, 2, 3).with(c.rest))
			}
			surveys := surveysOf(replicas...)
			plan, err := NewPlan(surveys, []uint32{3, 4, 5})
			require.NoError(t, err)
			require.NoError(t, plan.ChoosePartial(false), "while the own IDs have a majority")

			surveys[0].Replicas[0].Reached, surveys[1].Replicas = c.reached, surveys[1].Replicas[1:]
			plan, err = NewPlan(surveys, []uint32{3, 4, 5})
			require.NoError(t, err)
			require.Equal(t, c.whole, plan.Whole)
			require.Equal(t, c.refused, plan.ChoosePartial(false) != nil)
			require.NoError(t, plan.ChoosePartial(true))
		})
	}
}

func TestSurveyCountsWhatReplacedAllOfARange(t *testing.T) {
	for name, c := range map[string]struct {
		rule  wire.ImportStep_OnExisting
		phase command.Import_Phase
		to    string
		want  []hlc.Timestamp
	}{
		"a restore":          {wire.ImportStep_RESERVE, command.Import_COMMITTED, "m", []hlc.Timestamp{10, 50}},
		"a restore in place": {wire.ImportStep_REPLACE_SPAN, command.Import_COMMITTED, "m", []hlc.Timestamp{10, 50}},
		"of some keys":       {wire.ImportStep_REPLACE_SPAN, command.Import_COMMITTED, "g", []hlc.Timestamp{10}},
		"aborted":            {wire.ImportStep_REPLACE_SPAN, command.Import_FENCED, "m", []hlc.Timestamp{10}},
		"an import":          {wire.ImportStep_REPLACE, command.Import_COMMITTED, "m", []hlc.Timestamp{10}},
	} {
		s := keys.UserSpan([]byte("a"), []byte(c.to))
		imp := &command.Import{Id: 7, Phase: c.phase, Timestamp: 50, OnExisting: c.rule, Spans: []*wire.Span{{Start: s.Start, End: s.End}}}
		state := &command.State{Range: on(1, 4, 1, "a", "m").Range(), RestoredUntil: 10, Imports: []*command.Import{imp}}
		require.Equal(t, c.want, restoresOf(state), name)
	}
}

// S9: the only survivor of some keys had the links up to 40, and missed the promotion at 60.
func TestWholeTimeIsBeforeTheLinksThatASurvivorMissed(t *testing.T) {
	behind := func(r *Replica) { r.Floor, r.Standby = 90, share.Standby{Job: 7, Created: 10, Complete: 40} }
	surveys := surveysOf(on(1, 4, 1, "", "m", 1, 2, 3).with(behind), on(1, 9, 1, "m", "", 1, 2, 3), on(2, 9, 1, "m", "", 1, 2, 3))
	surveys[1].Standby = share.Standby{Job: 7, Created: 10, Complete: 60, Ended: true}
	plan, err := NewPlan(surveys, []uint32{3, 4, 5})
	require.NoError(t, err)
	require.EqualValues(t, 40, plan.Whole)
}

// S9: they are no standby's, so they never have a promotion.
func TestClustersOwnTablesMissNoPromotion(t *testing.T) {
	tables := on(1, 2, 1, "", "", 1, 2, 3)
	tables.Range().Start, tables.Range().End = keys.Systems.Start, keys.Systems.End
	plan := Plan{Changes: []Change{{Span: keys.Systems, From: tables}}, standbyEnd: share.Standby{Job: 7, Created: 10, Complete: 60, Ended: true}}
	plan.doubtRestored(nil)
	require.NoError(t, plan.ChoosePartial(false))
}
