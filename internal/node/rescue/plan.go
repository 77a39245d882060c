package rescue

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// Plan is what the surviving stores are to do. The same surveys give the same plan in any order.
type Plan struct {
	// Changes are in key order.
	Changes []Change
	// Whole is a time as of which every transaction shows in full or not at all, outside the ranges that start empty.
	// It is zero if no users' keys are in doubt.
	Whole hlc.Timestamp
	// Aged says that some of the keys that are kept no longer have the history of that time.
	Aged bool
	// Earlier, unless zero, is when an earlier recovery lost history that Whole does not allow for.
	Earlier hlc.Timestamp
	// Doubts are the unfinished writes in other ranges whose decision a changed range may have lost, in key order.
	Doubts []Part
	// Imports have committed after Whole. The cluster checks them by itself, unless it has lost their jobs.
	Imports []uint64
	// RPC is how the plan asks the nodes whether they are running.
	RPC rpc.Options
	// LostAt has further addresses at which to ask lost nodes, by number.
	LostAt map[uint32]string

	// reverts says that the operator has chosen to go back to Whole, and keepsOdd to serve odd rows.
	reverts, keepsOdd bool
	// renames says that the operator's word stands in for the lost nodes' lease.
	renames bool
	// clusters has the survivors' ID, and then those that they have had before.
	clusters []uint64
	// dropped has the keys that no range takes from a replica.
	dropped    map[*Replica]span.Set
	surveys    map[wire.StoreID]*Survey
	lost       []uint32
	generation uint64
	// latest holds each node's last known store.
	latest map[uint32]wire.StoreID
	// best holds, for each range, the replica with the most advanced log.
	best map[uint64]*Replica
	// spent are the replicas that a change goes on from, or that are removed.
	spent []*Replica
	// earlier has the changes, stores and generations of the plans that this one completes.
	earlier Loss
	// standbyEnd is the last end of a standby, and standbyBegun any start after that. following says that some range remains a standby's.
	standbyEnd, standbyBegun share.Standby
	following                bool
	// missedRejoin are the replicas that were dropped for that.
	missedRejoin []*Replica
	// unmarked says that commits may keep their writes, and have neither an outcome nor a receipt.
	unmarked bool
}

// Change makes one store the only holder of a range.
type Change struct {
	ID    uint64
	Span  span.Span
	Store wire.StoreID
	// From is the replica to go on from. Without one, the range starts empty.
	From *Replica

	// cut says that the range is a new one, made of some or all of From's keys.
	cut bool
}

// NewPlan takes the survey of every node but the lost ones, which are given by number.
func NewPlan(surveys []*Survey, lost []uint32) (*Plan, error) {
	p := &Plan{surveys: map[wire.StoreID]*Survey{}, lost: lost, latest: map[uint32]wire.StoreID{}, best: map[uint64]*Replica{}, dropped: map[*Replica]span.Set{}}
	if err := p.admit(surveys); err != nil {
		return nil, err
	}
	p.findBest()
	if err := p.decide(); err != nil {
		return nil, err
	}
	return p, nil
}

// decide works out the changes and what they give up, in place of any that it has worked out before.
func (p *Plan) decide() error {
	*p = Plan{
		RPC: p.RPC, LostAt: p.LostAt, clusters: p.clusters, surveys: p.surveys, lost: p.lost, latest: p.latest, best: p.best,
		dropped: p.dropped, missedRejoin: p.missedRejoin,
	}
	for r := range p.dropped {
		p.spend(p.rootOf(r)) // It may have no keys left, and so be in no change.
	}
	pieces, gaps := p.choose()
	p.pick(p.unserved(pieces))
	if dropped, err := p.dropGivenUp(); err != nil {
		return err
	} else if dropped {
		return p.decide()
	}
	if err := p.fill(gaps); err != nil {
		return err
	}
	p.findStandby(pieces)
	p.findDoubts(pieces)
	slices.SortFunc(p.Changes, func(a, b Change) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	return cmp.Or(p.checkNotRepeated(), p.checkTablesCurrent(), p.checkServedAreSpared())
}

func refuse(format string, args ...any) error { return api.Errorf(api.Code_REFUSED, format, args...) }

// admit makes sure that every node is either surveyed or said to be lost.
func (p *Plan) admit(surveys []*Survey) error {
	accounted := slices.Clone(p.lost)
	p.clusters = clustersOf(surveys)
	for _, s := range surveys {
		switch node := wire.NodeOf(s.Store); {
		case s.Version != surveyVersion:
			return refuse("a survey has format %d, and this program reads format %d: make them all with one release", s.Version, surveyVersion)
		case !slices.Contains(p.clusters, s.Cluster):
			return refuse("the surveys are of different clusters")
		case s.Retired && slices.ContainsFunc(surveys, func(other *Survey) bool { return !other.Retired }):
			return refuse("node %d has given its store up as outdated or damaged, and others have not: leave its survey out, and name it in --lost", node)
		case slices.Contains(accounted, node):
			return refuse("node %d has a survey, and is also lost or surveyed again", node)
		}
		p.surveys[s.Store], accounted = s, append(accounted, wire.NodeOf(s.Store))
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

// choose gives each key to the newest replica that has it, and returns the keys that none has. A replica that missed a
// split, or whose range has since shrunk, may so keep only some of its keys.
func (p *Plan) choose() (pieces []Change, gaps span.Set) {
	var all []*Replica
	for _, store := range p.stores() {
		all = append(all, p.surveys[store].Replicas...)
	}
	slices.SortStableFunc(all, func(a, b *Replica) int {
		return cmp.Or(firstIf(!p.overwritten(a), !p.overwritten(b)), cmp.Compare(b.Range().Generation, a.Range().Generation),
			firstIf(p.isBest(a), p.isBest(b)), cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index))
	})
	var taken span.Set
	for _, r := range all {
		d := r.Range()
		p.generation = max(p.generation, d.Generation+wire.Era)
		for _, free := range p.barred(r, taken).Gaps(d.Span()) {
			pieces = append(pieces, Change{ID: d.Id, Span: free, Store: r.Store, From: r, cut: !p.isBest(r) || !free.Equal(d.Span())})
			taken = with(taken, free)
		}
	}
	return pieces, taken.Gaps(keys.All)
}

// with adds keys that a set lacks, and may change the set. It sorts nothing, since a cluster has tens of thousands of ranges.
func with(set span.Set, free span.Span) span.Set {
	at, _ := slices.BinarySearchFunc(set, free.Start, func(s span.Span, key []byte) int { return bytes.Compare(s.Start, key) })
	from, to := max(at-1, 0), min(at+1, len(set))
	return slices.Replace(set, from, to, span.NewSet(append(slices.Clone(set[from:to]), free)...)...)
}

// barred returns the keys that cannot be given to a replica.
func (p *Plan) barred(r *Replica, taken span.Set) span.Set {
	if dropped := p.dropped[r]; dropped != nil {
		return span.NewSet(slices.Concat(taken, dropped)...)
	}
	return taken
}

func firstIf(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

func (p *Plan) isBest(r *Replica) bool { return p.best[r.Range().Id] == r }

// overwritten reports whether a replica comes from changes in a log that a later term has replaced.
func (p *Plan) overwritten(r *Replica) bool {
	best := p.best[r.Range().Id]
	return best != nil && r.Range().Generation > best.Range().Generation || r.Parent != 0 && !p.isBest(r) && p.overwritten(p.parentOf(r))
}

func (p *Plan) parentOf(r *Replica) *Replica {
	replicas := p.surveys[r.Store].Replicas
	return replicas[slices.IndexFunc(replicas, func(other *Replica) bool { return other.Range().Id == r.Parent })]
}

// rootOf returns the stored replica whose log makes r, which may be r.
func (p *Plan) rootOf(r *Replica) *Replica {
	for r.Parent != 0 {
		r = p.parentOf(r)
	}
	return r
}

// pick makes changes of the pieces that cannot serve as they are. A change replays or removes some replicas, so
// the ranges that count on those must change too. It also forgets a merge, so nothing would thaw its neighbour.
func (p *Plan) pick(pieces []Change) {
	byRange := map[uint64][]*Replica{}
	for _, store := range p.stores() {
		for _, r := range p.surveys[store].Replicas {
			byRange[r.Range().Id] = append(byRange[r.Range().Id], r)
		}
	}
	for more := true; more; {
		more = false
		pieces = slices.DeleteFunc(slices.Clone(pieces), func(c Change) bool {
			stranded := c.From.Frozen && slices.ContainsFunc(p.Changes, func(left Change) bool { return bytes.Equal(left.Span.End, c.Span.Start) })
			if !c.cut && !stranded && p.canServe(c.From) && !slices.ContainsFunc(p.spent, c.From.countsOn) {
				return false
			}
			for _, r := range byRange[c.ID] {
				if r == c.From || p.isBest(c.From) {
					p.spend(p.rootOf(r))
				}
			}
			if c.cut {
				c.ID = p.newID()
			}
			p.Changes, more = append(p.Changes, c), true
			return true
		})
	}
}

// spend notes that a replica, and all that its log splits off, will not go on as they are.
func (p *Plan) spend(r *Replica) {
	if slices.Contains(p.spent, r) {
		return
	}
	p.spent = append(p.spent, r)
	for _, child := range p.surveys[r.Store].Replicas {
		if child.Parent == r.Range().Id {
			p.spend(child)
		}
	}
}

// countsOn reports whether another replica is, or would grow into, one of this one's range.
func (r *Replica) countsOn(other *Replica) bool {
	return other.Range().Span().Overlaps(r.Range().Span()) &&
		slices.ContainsFunc(r.Descriptors, func(d *wire.Descriptor) bool { return d.ReplicaOn(other.Store) != nil })
}

// newID names the next change's range. No split takes an ID this high, and each rescue has a higher generation than the last.
func (p *Plan) newID() uint64 { return p.generation + uint64(len(p.Changes)) }

// canServe reports whether the survivors that may vote are a majority.
func (p *Plan) canServe(r *Replica) bool {
	return !r.oddAndAlone() && r.hasMajority(func(store wire.StoreID) bool { return p.mayVote(store, r.Range().Span()) })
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

// fill plans an empty range for each span that has no replica left.
func (p *Plan) fill(gaps span.Set) error {
	stores := p.stores()
	for i, gap := range gaps {
		if !keys.Users.Covers(gap) {
			return refuse("no sound replica of the cluster's own tables survives: restore a backup into a new cluster")
		}
		p.Changes = append(p.Changes, Change{ID: p.newID(), Span: gap, Store: stores[i%len(stores)]})
	}
	return nil
}
