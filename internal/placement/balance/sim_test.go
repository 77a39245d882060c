package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

var simLimits = Limits{SplitLoad: 1000, RangeSize: 512}

// sim is a cluster in which every move takes a second, and gossip is as stale as planners expect.
type sim struct {
	rand   *rand.Rand
	now    time.Duration
	nodes  []*simNode
	ranges []*simRange
	// views are the cluster as it was in each of the last seconds, oldest first.
	views                    []*Cluster
	replicaMoves, leaseMoves int
	// fullest is the highest fill that any store has had.
	fullest float64
}

type simNode struct {
	Store
	planner *Planner
	ranges  []Range
	moves   []Move
	// disk is its capacity, or zero if that is not known.
	disk float64
}

type simRange struct {
	descriptor          *wire.Descriptor
	holder              wire.StoreID
	placed              bool
	load, bytes, writes float64
}

// newSim returns nodes in turn from each zone, with every range on the first alone.
func newSim(seed uint64, nodes, zones, ranges int) *sim {
	s := &sim{rand: rand.New(rand.NewPCG(seed, 0))}
	for i := range nodes {
		s.join(fmt.Sprint("zone", i%zones))
	}
	for id := range uint64(ranges) {
		d := &wire.Descriptor{Id: id, Replicas: []*wire.Replica{{Store: 1, Serial: 1}}, NextSerial: 2}
		s.ranges = append(s.ranges, &simRange{descriptor: d, holder: 1})
	}
	return s
}

func (s *sim) join(zone string) {
	id := wire.StoreID(len(s.nodes) + 1)
	s.nodes = append(s.nodes, &simNode{Store: Store{ID: id, Zone: zone, Live: true}, planner: NewPlanner(id, s.rand)})
}

func (s *sim) node(id wire.StoreID) *simNode { return s.nodes[wire.NodeOf(id)-1] }

func (s *sim) up(id wire.StoreID) bool { return s.node(id).ID == id && s.node(id).Live }

// wipe gives a node its next life.
func (s *sim) wipe(id wire.StoreID) {
	n, next := s.node(id), wire.NewStoreID(wire.NodeOf(id), wire.LifeOf(id)+1)
	*n = simNode{Store: Store{ID: next, Zone: n.Zone, Live: true}, planner: NewPlanner(next, s.rand)}
}

// splitAll halves every range.
func (s *sim) splitAll() {
	for _, r := range slices.Clone(s.ranges) {
		right := &simRange{descriptor: r.descriptor.CloneVT(), holder: r.holder}
		right.descriptor.Id = uint64(len(s.ranges))
		s.ranges = append(s.ranges, right)
	}
}

// count elects holders where they are missing, and brings each node's ranges and counts up to date.
func (s *sim) count() {
	for _, n := range s.nodes {
		n.ranges, n.Replicas, n.Leases, n.Load, n.Bytes, n.Writes, n.Proposals = n.ranges[:0], 0, 0, 0, 0, 0, 0
	}
	for _, r := range s.ranges {
		for _, replica := range r.descriptor.Replicas {
			if !s.up(replica.Store) {
				continue
			}
			if !s.up(r.holder) {
				r.holder = replica.Store
			}
			n, held := s.node(replica.Store), r.holder == replica.Store
			own := Range{Descriptor: r.descriptor, Held: held, Placed: held && r.placed, Bytes: r.bytes, Writes: r.writes}
			n.Writes += r.writes
			if held {
				own.Load = r.load
				n.Leases, n.Proposals = n.Leases+1, n.Proposals+r.writes
			}
			n.ranges, n.Replicas, n.Load, n.Bytes = append(n.ranges, own), n.Replicas+1, n.Load+own.Load, n.Bytes+own.Bytes
		}
	}
}

// step runs one second, and reports whether any move was planned.
func (s *sim) step() (busy bool) {
	s.count()
	var stores []Store
	for _, n := range s.nodes {
		if n.disk > 0 {
			n.Room, n.Full = max(n.disk-n.Bytes, 1), n.Bytes >= n.disk
			s.fullest = max(s.fullest, n.Bytes/n.disk)
		}
		stores = append(stores, n.Store)
	}
	s.views = append(s.views, NewCluster(stores, simLimits))
	s.views = s.views[max(len(s.views)-int(s.views[0].lag()/time.Second), 0):]
	for _, n := range s.nodes {
		if n.moves = nil; n.Live {
			n.moves = n.planner.Plan(s.now, s.views[s.rand.IntN(len(s.views))], n.ranges, false)
		}
	}
	s.now += time.Second
	for _, n := range s.nodes {
		for _, m := range n.moves {
			busy = true
			n.planner.Done(s.now, m, s.apply(m))
		}
	}
	return busy
}

// apply refuses what a range's holder would.
func (s *sim) apply(m Move) bool {
	r := s.ranges[m.Range.Id]
	return (m.Via == 0 || s.lend(r, m.Via)) && (!m.ChangesReplicas() || s.change(r, m)) && (m.LeaseTo == 0 || s.lend(r, m.LeaseTo))
}

func (s *sim) lend(r *simRange, to wire.StoreID) bool {
	if r.descriptor.ReplicaOn(to) == nil || !s.up(to) {
		return false
	}
	r.holder, r.placed = to, false
	s.leaseMoves++
	return true
}

func (s *sim) change(r *simRange, m Move) bool {
	if r.descriptor != m.Range || m.Remove == r.holder || m.Add != 0 && !s.up(m.Add) {
		return false
	}
	d := r.descriptor.CloneVT()
	d.Replicas = slices.DeleteFunc(d.Replicas, func(replica *wire.Replica) bool { return replica.Store == m.Remove })
	if m.Add != 0 {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: m.Add, Serial: d.NextSerial})
		d.NextSerial++
	}
	r.descriptor = d
	s.replicaMoves++
	return true
}

// settle runs until nothing has moved for a minute, and returns how long the moves went on.
func (s *sim) settle(t *testing.T) time.Duration {
	start, lastMove := s.now, s.now
	for s.now-lastMove < time.Minute {
		if s.step() {
			lastMove = s.now
		}
		require.Less(t, s.now-start, time.Hour, "the cluster does not settle")
	}
	return lastMove - start
}

// spread returns how far the live store furthest from the mean is, and that mean.
func (s *sim) spread(count func(*simNode) int) (furthest, mean float64) {
	live := slices.DeleteFunc(slices.Clone(s.nodes), func(n *simNode) bool { return !n.Live || n.Leaving })
	for _, n := range live {
		mean += float64(count(n)) / float64(len(live))
	}
	for _, n := range live {
		furthest = max(furthest, math.Abs(float64(count(n))-mean))
	}
	return furthest, mean
}

// mostPeers returns the most stores that any one shares ranges with.
func (s *sim) mostPeers() (most int) {
	for _, n := range s.nodes {
		peers := map[wire.StoreID]bool{}
		for _, r := range n.ranges {
			for _, replica := range r.Descriptor.Replicas {
				peers[replica.Store] = true
			}
		}
		most = max(most, len(peers)-1)
	}
	return most
}

// requireReplicated wants each range in so many zones, or in any number if that is zero.
func (s *sim) requireReplicated(t *testing.T, zones int) {
	t.Helper()
	for _, r := range s.ranges {
		nodes, inZones := map[uint32]bool{}, map[string]bool{}
		for _, replica := range r.descriptor.Replicas {
			require.True(t, s.up(replica.Store), "range %v", r.descriptor)
			nodes[wire.NodeOf(replica.Store)], inZones[s.node(replica.Store).Zone] = true, true
		}
		require.True(t, len(r.descriptor.Replicas) == Replicas && len(nodes) == Replicas && (len(inZones) == zones || zones == 0), "range %v", r.descriptor)
	}
}

// requireLevel wants counts within a tenth of the mean, or within three where that is more.
func (s *sim) requireLevel(t *testing.T) {
	t.Helper()
	replicas, meanReplicas := s.spread(func(n *simNode) int { return n.Replicas })
	leases, meanLeases := s.spread(func(n *simNode) int { return n.Leases })
	t.Logf("replicas %.0f±%.1f, leases %.0f±%.1f, %d peers at most; %d replica moves and %d lease moves so far",
		meanReplicas, replicas, meanLeases, leases, s.mostPeers(), s.replicaMoves, s.leaseMoves)
	require.LessOrEqual(t, replicas, max(meanReplicas/10, 3))
	require.LessOrEqual(t, leases, max(meanLeases/10, 3))
	require.Less(t, s.mostPeers(), 2*cellSize)
}
