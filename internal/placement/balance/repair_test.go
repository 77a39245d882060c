package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestRepairGoesWhereThereIsRoom(t *testing.T) {
	const gib = 1 << 30
	for name, test := range map[string]struct {
		// spare are the stores from 4 on. Stores 1 and 2, which are kept, are in the zones a and b.
		spare []Store
		want  []wire.StoreID
	}{
		"all have room":             {[]Store{{Room: 400 * gib}, {Room: 4000 * gib}}, []wire.StoreID{4, 5}},
		"room is not known":         {[]Store{{}, {Room: 4000 * gib}}, []wire.StoreID{4, 5}},
		"the emptiest one is tight": {[]Store{{Room: 50 * gib}, {Room: 900 * gib, Replicas: 300}}, []wire.StoreID{5}},
		"all are tight":             {[]Store{{Room: 50 * gib}, {Room: 60 * gib}}, []wire.StoreID{4, 5}},
		"a zone counts for more":    {[]Store{{Room: 50 * gib, Zone: "c"}, {Room: 900 * gib, Zone: "a"}}, []wire.StoreID{4}},
		"unless it would not fit":   {[]Store{{Room: gib, Zone: "c"}, {Room: 900 * gib, Zone: "a"}}, []wire.StoreID{5}},
		"it may fit nowhere":        {[]Store{{Room: gib}, {Room: gib, Full: true}}, nil},
		"one is slow":               {[]Store{{Room: 900 * gib, Slow: true}, {Room: 900 * gib}}, []wire.StoreID{5}},
		"and the other is tight":    {[]Store{{Room: 900 * gib, Slow: true}, {Room: 50 * gib}}, []wire.StoreID{4}},
	} {
		stores := []Store{{ID: 1, Zone: "a", Live: true, Bytes: 300 * gib}, {ID: 2, Zone: "b", Live: true, Bytes: 300 * gib}, {ID: 3, Zone: "c", Gone: true}}
		for _, s := range test.spare {
			s.ID, s.Live = wire.StoreID(len(stores)+1), true
			stores = append(stores, s)
		}
		d := &wire.Descriptor{Id: 1, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}
		var got []wire.StoreID
		for seed := range uint64(50) {
			plan := NewPlanner(1, rand.New(rand.NewPCG(seed, 2))).Plan(0, NewCluster(stores, simLimits), []Range{{Descriptor: d, Held: true, Bytes: gib}}, false)
			require.Len(t, plan, min(len(test.want), 1), name)
			for _, m := range plan {
				got = append(got, m.Add)
			}
		}
		slices.Sort(got)
		assert.Equal(t, test.want, slices.Compact(got), name)
	}
}

func TestLeaseThatMustGoIsNotOfferedAgainToAStoreThatDidNotTakeIt(t *testing.T) {
	cluster := NewCluster([]Store{{ID: 1, Live: true, Slow: true}, {ID: 2, Live: true, Leases: 100}, {ID: 3, Live: true}}, simLimits)
	held := []Range{{Descriptor: &wire.Descriptor{Id: 1, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}, Held: true}}
	for seed := range uint64(40) {
		took := []time.Duration{slowLease, slowRefusal}[seed/20]
		planner := NewPlanner(1, rand.New(rand.NewPCG(seed, 2)))
		var offered []wire.StoreID
		for try := range time.Duration(3) {
			now := try * (slowLease + failureRest)
			plan := planner.Plan(now, cluster, held, false)
			require.Len(t, plan, 1)
			offered = append(offered, plan[0].LeaseTo)
			planner.Done(now+took, plan[0], false)
		}
		assert.NotEqual(t, offered[0], offered[1])
	}
}
