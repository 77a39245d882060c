package rescue

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// leap puts a new generation beyond any that the lost replicas can have reached.
const leap = 1 << 32

// Plan is what the surviving stores are to do. The same surveys give the same plan in any order.
type Plan struct {
	// Changes are in key order.
	Changes []Change
	// TLS, if the cluster has it, lets the plan ask the nodes whether they are running.
	TLS *tls.Config

	cluster    uint64
	surveys    map[wire.StoreID]*Survey
	lost       []uint32
	generation uint64
	// latest holds each node's last known store.
	latest map[uint32]wire.StoreID
	// best holds, for each range, the replica with the most advanced log.
	best map[uint64]*Replica
}

// Change makes one store the only holder of a range.
type Change struct {
	ID    uint64
	Span  span.Span
	Store wire.StoreID
	// From is the replica to go on from. Without one, the range starts empty.
	From *Replica
}

// serial returns the one under which the store has kept the replica, whose log may end with its own removal.
func (c Change) serial() uint32 { return c.From.Descriptors[0].ReplicaOn(c.Store).GetSerial() }

// NewPlan takes the survey of every node but the lost ones, which are given by number.
func NewPlan(surveys []*Survey, lost []uint32) (*Plan, error) {
	p := &Plan{surveys: map[wire.StoreID]*Survey{}, lost: lost, latest: map[uint32]wire.StoreID{}, best: map[uint64]*Replica{}}
	if err := p.admit(surveys); err != nil {
		return nil, err
	}
	p.findBest()
	var taken span.Set
	for _, r := range p.newestFirst() {
		d := r.Range()
		p.generation = max(p.generation, d.Generation+leap)
		free := taken.Gaps(d.Span())
		if len(free) > 0 && !p.canServe(r) {
			if parent := p.best[r.Parent]; !free[0].Equal(d.Span()) || parent != nil && p.canServe(parent) {
				return nil, outOfStep(d.Span())
			}
			p.Changes = append(p.Changes, Change{ID: d.Id, Span: d.Span(), Store: r.Store, From: r})
		}
		if len(free) > 0 {
			taken = span.NewSet(append(taken, d.Span())...)
		}
	}
	if err := p.fill(taken.Gaps(keys.All)); err != nil {
		return nil, err
	}
	slices.SortFunc(p.Changes, func(a, b Change) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	return p, nil
}

func refuse(format string, args ...any) error { return api.Errorf(api.Code_REFUSED, format, args...) }

func outOfStep(s span.Span) error {
	return refuse("the surviving replicas from key %q on are out of step with each other: start the surviving nodes, let them "+
		"catch up for a minute and survey them again; if that does not help, restore a backup into a new cluster", keys.Bare(s.Start))
}

// admit makes sure that every node is either surveyed or said to be lost.
func (p *Plan) admit(surveys []*Survey) error {
	accounted := slices.Clone(p.lost)
	for _, s := range surveys {
		switch node := wire.NodeOf(s.Store); {
		case s.Version != surveyVersion:
			return refuse("a survey has format %d, and this program reads format %d: make them all with one release", s.Version, surveyVersion)
		case s.Cluster != surveys[0].Cluster:
			return refuse("the surveys are of different clusters")
		case slices.Contains(accounted, node):
			return refuse("node %d has a survey, and is also lost or surveyed again", node)
		}
		p.cluster, p.surveys[s.Store], accounted = s.Cluster, s, append(accounted, wire.NodeOf(s.Store))
	}
	for _, s := range surveys {
		for _, store := range s.Removed {
			accounted = append(accounted, wire.NodeOf(store))
		}
		for _, store := range s.Members {
			p.latest[wire.NodeOf(store)] = max(p.latest[wire.NodeOf(store)], store)
		}
	}
	for _, s := range surveys {
		if node := wire.NodeOf(s.Store); p.latest[node] > s.Store {
			return refuse("node %d has started afresh since the disk that was surveyed; survey its present store, or count it as lost", node)
		}
	}
	known := slices.Collect(maps.Keys(p.latest))
	for _, node := range slices.Sorted(slices.Values(slices.Concat(known, p.lost))) {
		if !slices.Contains(known, node) {
			return refuse("the cluster has no node %d", node)
		} else if !slices.Contains(accounted, node) {
			return refuse("node %d has no survey: give it, or name the node in --lost if its data is gone for good", node)
		}
	}
	return nil
}

func (p *Plan) stores() []wire.StoreID { return slices.Sorted(maps.Keys(p.surveys)) }

// findBest starts with the stored replicas. A split counts only if the best log of its range has it.
func (p *Plan) findBest() {
	offer := func(r *Replica) {
		id := r.Range().Id
		if best := p.best[id]; best == nil || cmp.Or(cmp.Compare(r.Term, best.Term), cmp.Compare(r.Index, best.Index)) > 0 {
			p.best[id] = r
		}
	}
	for _, split := range []bool{false, true} {
		for _, store := range p.stores() {
			for _, r := range p.surveys[store].Replicas {
				if parent := p.best[r.Parent]; !split && r.Parent == 0 || split && parent != nil && parent.Store == store {
					offer(r)
				}
			}
		}
	}
}

func (p *Plan) newestFirst() []*Replica {
	return slices.SortedFunc(maps.Values(p.best), func(a, b *Replica) int {
		return cmp.Or(cmp.Compare(b.Range().Generation, a.Range().Generation), cmp.Compare(a.Range().Id, b.Range().Id))
	})
}

// canServe reports whether the survivors that may vote are a majority.
func (p *Plan) canServe(r *Replica) bool {
	return r.hasMajority(func(store wire.StoreID) bool { return p.mayVote(store, r.Range().Span()) })
}

// mayVote reports whether a store has a replica of some of the keys, and can be checked by most of the peers
// that this replica knows (R4). One that missed a change of replicas may know only lost ones.
func (p *Plan) mayVote(store wire.StoreID, s span.Span) bool {
	survey := p.surveys[store]
	return survey != nil && slices.ContainsFunc(survey.Replicas, func(r *Replica) bool {
		return r.overlaps(s) && r.hasMajority(func(peer wire.StoreID) bool { return p.surveys[peer] != nil })
	})
}

// hasMajority reports whether some stores are a majority under each descriptor that may be in force.
func (r *Replica) hasMajority(counts func(wire.StoreID) bool) bool {
	return !slices.ContainsFunc(r.Descriptors, func(d *wire.Descriptor) bool { return !lease.Majority(d, counts) })
}

func (r *Replica) overlaps(s span.Span) bool { return r.Descriptors[0].Span().Overlaps(s) }

// holds reports whether a store survives with a replica that has some of the keys.
func (p *Plan) holds(store wire.StoreID, s span.Span) bool {
	survey := p.surveys[store]
	return survey != nil && slices.ContainsFunc(survey.Replicas, func(r *Replica) bool { return r.overlaps(s) })
}

// fill plans an empty range for each span that has no replica left.
func (p *Plan) fill(gaps span.Set) error {
	stores := p.stores()
	for i, gap := range gaps {
		if !keys.Users.Covers(gap) {
			return refuse("no replica of the cluster's own tables survives: restore a backup into a new cluster")
		}
		if slices.ContainsFunc(stores, func(store wire.StoreID) bool { return p.holds(store, gap) }) {
			return outOfStep(gap)
		}
		// No split takes an ID this high, and each rescue has a higher generation than the last.
		p.Changes = append(p.Changes, Change{ID: p.generation + uint64(i), Span: gap, Store: stores[i%len(stores)]})
	}
	return nil
}
