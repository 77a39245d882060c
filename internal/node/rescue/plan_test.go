package rescue

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// on describes a replica of users' keys on a store.
func on(store wire.StoreID, id, generation uint64, from, to string, voters ...wire.StoreID) *Replica {
	s := keys.UserSpan([]byte(from), []byte(to))
	d := &wire.Descriptor{Id: id, Generation: generation, Start: s.Start, End: s.End}
	for _, voter := range voters {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: voter})
	}
	return &Replica{Store: store, Descriptors: []*wire.Descriptor{d}, Term: 2, Index: generation}
}

func (r *Replica) then(next *Replica) *Replica {
	r.Descriptors, r.Index = append(r.Descriptors, next.Range()), next.Index
	return r
}

func (r *Replica) with(change func(*Replica)) *Replica {
	change(r)
	return r
}

// surveysOf describes nodes 1 and 2 of five, which have a majority for the cluster's own ranges.
func surveysOf(replicas ...*Replica) (surveys []*Survey) {
	for _, store := range []wire.StoreID{1, 2} {
		own := on(store, 1, 1, "", "", 1, 2, 3)
		own.Range().Start, own.Range().End = keys.All.Start, keys.Users.Start
		surveys = append(surveys, &Survey{Version: surveyVersion, Store: store, Members: []wire.StoreID{1, 2, 3, 4, 5}, Replicas: []*Replica{own}})
	}
	for _, r := range replicas {
		surveys[r.Store-1].Replicas = append(surveys[r.Store-1].Replicas, r)
	}
	return surveys
}

func TestPlans(t *testing.T) {
	splitOff := func(r *Replica) { r.Parent = 4 }
	joint := func(r *Replica) {
		r.Range().Replicas[1].Role, r.Range().Replicas[2].Role = wire.Replica_INCOMING, wire.Replica_OUTGOING
	}
	for name, c := range map[string]struct {
		replicas []*Replica
		want     string
	}{
		"a majority is left alone":               {[]*Replica{on(1, 4, 1, "", "", 1, 2, 3), on(2, 4, 1, "", "", 1, 2, 3)}, ""},
		"a voter with no replica does not count": {[]*Replica{on(1, 4, 1, "", "", 1, 2, 3)}, "4 on 1;"},
		"both halves of a joint change count": {
			[]*Replica{on(1, 4, 5, "", "", 1, 2, 3, 4).with(joint), on(2, 4, 5, "", "", 1, 2, 3, 4).with(joint).with(func(r *Replica) { r.Index++ })}, "4 on 2;",
		},
		"a voter that knows only of lost peers may not vote": {
			[]*Replica{on(1, 4, 3, "", "", 1, 3, 4), on(2, 4, 5, "", "", 1, 2, 3)}, "4 on 2;",
		},
		"a replica whose range has moved on is not revived": {
			[]*Replica{on(1, 4, 3, "", "", 1, 3, 4), on(2, 9, 2, "m", "", 2, 3, 5)}, "4 on 1;",
		},
		"a split in the log makes two ranges": {
			[]*Replica{on(1, 4, 1, "", "", 1, 3, 4).then(on(1, 4, 2, "", "m", 1, 3, 4)), on(1, 9, 2, "m", "", 1, 3, 4).with(splitOff)}, "4 on 1;9 on 1;",
		},
		"a split that a later term overwrote does not": {[]*Replica{
			on(1, 4, 1, "", "", 1, 2, 3).then(on(1, 4, 2, "", "m", 1, 2, 3)), on(1, 9, 2, "m", "", 1, 2, 3).with(splitOff),
			on(2, 4, 1, "", "", 1, 2, 3).with(func(r *Replica) { r.Term++ }),
		}, ""},
		"keys with no replica start empty":     {[]*Replica{on(2, 4, 2, "", "m", 2, 3, 4)}, "4 on 2;empty on 1;"},
		"a replica that missed a split is cut": {[]*Replica{on(1, 4, 1, "", "", 1, 3, 4), on(2, 9, 5, "m", "", 2, 3, 4)}, "cut on 1;9 on 2;"},
		"a replica is cut on both sides of a newer range": {
			[]*Replica{on(1, 4, 1, "", "", 1, 3, 4), on(2, 9, 5, "g", "m", 2, 3, 4)}, "cut on 1;9 on 2;cut on 1;",
		},
		"a range that is frozen for one that changes is thawed": {[]*Replica{
			on(1, 4, 1, "", "m", 1, 3, 4), on(1, 9, 2, "m", "", 1, 2, 3).with(func(r *Replica) { r.Frozen = true }), on(2, 9, 2, "m", "", 1, 2, 3),
		}, "4 on 1;9 on 1;"},
		"keys that a lagging replica has are not emptied": {
			[]*Replica{on(1, 4, 1, "", "", 1, 2, 3), on(2, 4, 2, "", "m", 1, 2, 3)}, "4 on 2;cut on 1;",
		},
	} {
		t.Run(name, func(t *testing.T) {
			plan, err := NewPlan(surveysOf(c.replicas...), []uint32{3, 4, 5})
			require.NoError(t, err)
			got := ""
			for _, change := range plan.Changes {
				name := fmt.Sprint(change.ID)
				if change.From == nil {
					name = "empty"
				} else if change.cut {
					name = "cut"
				}
				got += fmt.Sprintf("%s on %d;", name, change.Store)
			}
			require.Equal(t, c.want, got)
		})
	}
}

func TestSurveysMustAccountForEveryNode(t *testing.T) {
	for want, c := range map[string]struct {
		lost   []uint32
		change func(*Survey)
	}{
		"node 5 has no survey": {[]uint32{3, 4}, func(*Survey) {}},
		"also lost":            {[]uint32{2, 3, 4, 5}, func(*Survey) {}},
		"no node 6":            {[]uint32{3, 4, 5, 6}, func(*Survey) {}},
		"different clusters":   {[]uint32{3, 4, 5}, func(s *Survey) { s.Cluster++ }},
		"has format 5":         {[]uint32{3, 4, 5}, func(s *Survey) { s.Version++ }},
		"started afresh":       {[]uint32{3, 4, 5}, func(s *Survey) { s.Members[0] = wire.NewStoreID(1, 1) }},
	} {
		surveys := surveysOf()
		c.change(surveys[1])
		_, err := NewPlan(surveys, c.lost)
		require.ErrorContains(t, err, want)
	}
}

func TestNoPlanLacksTheClustersOwnTables(t *testing.T) {
	surveys := surveysOf()
	for _, s := range surveys {
		s.Removed, s.Replicas[0].Range().End = []wire.StoreID{5}, keys.Txns.Start
	}
	_, err := NewPlan(surveys, []uint32{3, 4})
	require.ErrorContains(t, err, "own tables")
}

func TestPlanSaysHowFarTheLossReaches(t *testing.T) {
	user := func(key string) []byte { return keys.User([]byte(key)) }
	surveys := surveysOf(on(1, 4, 1, "", "m", 1, 3, 4).with(func(r *Replica) { r.Floor = 50 }), on(1, 9, 1, "m", "", 1, 2, 3), on(2, 9, 1, "m", "", 1, 2, 3))
	surveys[1].Commits = map[uint64]hlc.Timestamp{7: 30, 8: 60}
	doubted := Part{Anchor: user("a"), Vote: 41, Writes: [][]byte{user("x")}}
	surveys[0].Parts = []Part{{Anchor: user("y"), Vote: 20, Writes: [][]byte{user("z")}}, doubted}
	plan, err := NewPlan(surveys, []uint32{3, 4, 5})
	require.NoError(t, err)
	require.EqualValues(t, 40, plan.Whole)
	require.Equal(t, []Part{doubted}, plan.Doubts)
	require.Equal(t, []uint64{8}, plan.Imports)
}

// A node cannot start with a replica that has no serial.
func TestASurvivorWhoseLogEndsWithItsRemovalKeepsItsSerial(t *testing.T) {
	survivor := on(1, 4, 1, "", "", 1, 3, 4).with(func(r *Replica) { r.Range().Replicas[0].Serial = 7 }).then(on(1, 4, 2, "", "", 3, 4, 5))
	plan, err := NewPlan(surveysOf(survivor), []uint32{3, 4, 5})
	require.NoError(t, err)
	require.Len(t, plan.Changes, 1)
	require.EqualValues(t, 7, plan.fateOf(plan.Changes[0].From).Serial)
}
