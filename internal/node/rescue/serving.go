package rescue

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/store"
)

// Running stores are surveyed at different moments, while their sound ranges split and move. So a plan leaves alone all keys
// that some survey shows as served, and holds only if the replicas of the others are still as surveyed once they are withheld (R23).

// Running is what a survey says only of a store that runs.
type Running struct {
	// Heard are the members that have lately given a sign of life.
	Heard []wire.StoreID
	// AttemptsEnded is at or above each commit here whose attempt began before the lost nodes were given up.
	AttemptsEnded hlc.Timestamp `json:",string"`
	// Pending, unless zero, is the plan of which it has a share to carry out.
	Pending uint64 `json:",string"`
	// Indexes are those whose lookups its replicas serve, or for which an OPEN may be on its way.
	Indexes []*wire.Index

	activity store.Activity
	wanted   span.Set
}

// TakeRunning surveys a store that runs, at a time by its clock. The wanted keys are those that an earlier plan was to change.
func TakeRunning(s share.Store, known *wire.Gossip, now hlc.Timestamp, running Running, activity store.Activity, wanted span.Set) (*Survey, error) {
	running.activity, running.wanted = activity, wanted
	return take(s, known, now, &running)
}

// leavesLog reports whether a replica is taken as it has applied, since its log may be long and changing. If a plan changes such
// a one after all, its store finds the rest of that log and refuses. The next survey has it.
func (running *Running) leavesLog(m command.Machine) bool {
	d := m.State.Range
	return running != nil && running.activity.Led[d.Id] && m.State.FrozenFor == 0 && !slices.ContainsFunc(running.wanted, d.Span().Overlaps)
}

func (running *Running) note(r *Replica, state *command.State) {
	if running == nil {
		return
	}
	r.Serves = running.activity.Serving[r.Range().Id] && !r.Frozen && r.Parent == 0
	for _, x := range state.Indexes {
		if (x.WholeFrom != 0 || x.Closed != 0) && x.Ended == 0 {
			running.Indexes = withIndex(running.Indexes, x.Index)
		}
	}
}

func withIndex(indexes []*wire.Index, x *wire.Index) []*wire.Index {
	if slices.ContainsFunc(indexes, func(other *wire.Index) bool { return other.Id == x.Id }) {
		return indexes
	}
	return append(indexes, x)
}

// AgreesIn reports whether two surveys of a running store would give the same plan for some keys.
func (s *Survey) AgreesIn(other *Survey, keys span.Set) bool {
	within := func(s *Survey) (logs []any) {
		for _, r := range s.Replicas {
			if slices.ContainsFunc(r.Descriptors, func(d *wire.Descriptor) bool { return slices.ContainsFunc(keys, d.Span().Overlaps) }) {
				logs = append(logs, r.Parent, r.Descriptors, r.Term, r.Index, r.Odd, r.Serves)
			}
		}
		return logs
	}
	return bytes.Equal(encode(within(s)), encode(within(other)))
}

func (p *Plan) running() bool {
	for _, s := range p.surveys {
		return s.Running != nil
	}
	return false
}

// servers returns the replicas that held leases.
func (p *Plan) servers() (servers []*Replica) {
	for _, s := range p.surveys {
		for _, r := range s.Replicas {
			if r.Serves {
				servers = append(servers, r)
			}
		}
	}
	return servers
}

func (p *Plan) unserved(pieces []Change) []Change {
	var spans []span.Span
	for _, r := range p.servers() {
		spans = append(spans, r.Range().Span())
	}
	served := span.NewSet(spans...)
	return slices.DeleteFunc(slices.Clone(pieces), func(c Change) bool { return len(served.Gaps(c.Span)) == 0 })
}

// checkServedAreSpared refuses to change a replica that a served range counts on, as one that has yet to apply a split may be.
func (p *Plan) checkServedAreSpared() error {
	served := map[uint64]*wire.Descriptor{}
	for _, server := range p.servers() {
		served[server.Range().Id] = server.Range()
	}
	for _, r := range p.spent {
		if d := served[r.Range().Id]; d != nil && d.ReplicaOn(r.Store) != nil {
			return refuse("range %d is served, but its replica on node %d has yet to catch up, and the recovery needs that: "+
				"try again or, if this lasts, stop all nodes and use 'waybill recover apply'", d.Id, wire.NodeOf(r.Store))
		}
	}
	return nil
}

// attemptsEnded is zero for stopped stores.
func (p *Plan) attemptsEnded() (until hlc.Timestamp) {
	for _, s := range p.surveys {
		if s.Running != nil {
			until = max(until, s.Running.AttemptsEnded)
		}
	}
	return until
}

func (p *Plan) lostAddresses() (addresses []string) {
	for _, s := range p.surveys {
		for _, node := range p.lost {
			addresses = append(addresses, s.Addresses[node])
		}
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(a string) bool { return a == "" })
}

// CheckRunning has the refusals for a plan of running stores that no choice of the operator's lifts.
func (p *Plan) CheckRunning(ctx context.Context) error {
	const stopAll = "stop all nodes, and use 'waybill recover apply'"
	for _, store := range p.stores() {
		s := p.surveys[store]
		if s.Order != nil && !s.Order.Running() && s.Order.Done == 0 {
			return refuse("node %d has yet to finish an earlier recovery: wait for that or, if it needs the lost nodes, %s", wire.NodeOf(store), stopAll)
		}
		for _, heard := range s.Running.Heard {
			if slices.Contains(p.lost, wire.NodeOf(heard)) {
				return refuse("node %d may not be lost: node %d has heard from it within the last seconds", wire.NodeOf(heard), wire.NodeOf(store))
			}
		}
	}
	if p.CheckLostNodesStop() != nil {
		return refuse("the lost nodes may be half of the members, or take themselves for that. If they are only cut off, they go on serving: %s with --lost-are-off", stopAll)
	}
	return p.CheckStopped(ctx)
}

// Shares returns those of running stores, which carry them out no earlier than now.
func (p *Plan) Shares(now hlc.Timestamp) (map[wire.StoreID]*share.Share, error) {
	if err := cmp.Or(p.checkOddRows(), p.checkClock(now)); err != nil {
		return nil, err
	}
	shares, common := map[wire.StoreID]*share.Share{}, p.common()
	common.Applied = now
	for store := range p.surveys {
		s := p.shareOf(store, common)
		var withheld []span.Span
		for _, empty := range s.Empty {
			withheld = append(withheld, empty.Span)
		}
		for _, r := range p.spent {
			for _, d := range r.Descriptors {
				if r.Store == store {
					withheld = append(withheld, d.Span())
				}
			}
		}
		s.Withheld, shares[store] = span.NewSet(withheld...), s
	}
	return shares, nil
}

// adaptToRunning names no lost stores, since those have been given up before the surveys.
func (p *Plan) adaptToRunning(s *share.Share) {
	var changed []span.Span
	for _, c := range p.Changes {
		changed = append(changed, c.Span)
	}
	s.Lost, s.Addresses, s.Changed = nil, nil, span.NewSet(changed...)
	for _, store := range p.stores() {
		for _, x := range p.surveys[store].Running.Indexes {
			s.Indexes = withIndex(s.Indexes, x)
		}
	}
}

// Begun returns a plan that some running store has begun, and some has yet to finish, or zero.
func Begun(surveys []*Survey) uint64 {
	for _, s := range surveys {
		if pending := s.Running.Pending; pending != 0 && slices.ContainsFunc(surveys, func(s *Survey) bool { return s.Order != nil && s.Order.Plan == pending }) {
			return pending
		}
	}
	return 0
}

// LastReport returns that of the last recovery, so that a repeat of its command tells what it gave up. It is empty unless some stores have all been given up.
func LastReport(surveys []*Survey, lost []wire.StoreID) *api.Recovery {
	p := &Plan{surveys: map[wire.StoreID]*Survey{}}
	for _, s := range surveys {
		p.surveys[s.Store] = s
		p.following = p.following || s.Standby.Follows()
	}
	last := p.lastOrder()
	remains := func(store wire.StoreID) bool { return !member.Among(last.GivenUp, store) }
	i := slices.IndexFunc(surveys, func(s *Survey) bool { return s.Order != nil && s.Order.Plan == last.Plan })
	if i < 0 || len(lost) == 0 || slices.ContainsFunc(lost, remains) {
		return &api.Recovery{}
	}
	p.takeOn(surveys[i].Loss)
	p.reverts, p.Aged = last.To != 0, surveys[i].Loss.Aged
	report := p.Report()
	report.DoubtUntil, report.Done = last.Until, last.Done != 0
	return report
}
