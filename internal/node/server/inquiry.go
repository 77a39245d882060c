package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

const (
	inquireAtOnce = 32
	tableTimeout  = 2 * time.Second
)

// A range's only voter has nobody to vouch for it after a restart, and its disk may date from before the range had others (R6).
// So it waits for an inquiry: every address of the join list must answer, and every member that this disk or an answer
// names must check the disk (R4). The inquiry lasts for listenTime at least, in which members that nothing names may call.
//
// A listed address is excused only if a living member can speak for it. Otherwise even that of a lost node must answer,
// since the cluster may have grown there again (U7).
type inquiry struct {
	inc *incarnation
	// recovered says that an operator has named all survivors, so that any listed address may be a lost node's.
	recovered bool
	// hasPeer says that some round has found a member to check the disk. If that one is then abandoned, the operator answers for it.
	hasPeer bool
	// open is what the last round of questions left.
	open atomic.Pointer[unanswered]

	mu       sync.Mutex
	answered map[string]bool
	checked  map[wire.StoreID]bool
	// metOther says that some address has led to another node than this one.
	metOther bool
}

type unanswered struct {
	members []wire.StoreID
	// listed are the addresses of the join list that no awaited member has.
	listed []string
}

// run asks until no replica has need of it.
func (q *inquiry) run(ctx context.Context) {
	inc := q.inc
	q.answered, q.checked = map[string]bool{}, map[wire.StoreID]bool{}
	defer q.open.Store(nil)
	var complained time.Time
	for began := time.Now(); inc.liveness.Inquiring() && inc.store.Unvouched(); {
		if inc.store.AloneInDoubt() {
			listed := inc.listed(ctx)
			if err := q.askAll(ctx, listed); err != nil {
				inc.twin <- err
				return
			}
			open := q.unanswered(listed)
			q.open.Store(open)
			switch {
			case time.Since(began) < listenTime:
			case len(open.members)+len(open.listed) == 0:
				inc.members.SetRuns(inc.liveness.Runs()) // A loss must be known before anything is served (F4).
				inc.liveness.EndInquiry()
				return
			case time.Since(complained) > complainEvery:
				inc.log.Warn(open.explain().Error())
				complained = time.Now()
			}
		}
		if !pace.Sleep(ctx, liveness.Tick) {
			return
		}
	}
	inc.liveness.EndInquiry()
}

// askAll fails only if another process runs this store.
func (q *inquiry) askAll(ctx context.Context, listed rpc.List) error {
	// A copy may have been started with all its original's flags.
	addresses := slices.Clone(listed.Addresses)
	if cfg := q.inc.cfg; cfg.Advertise != cfg.Listener.Addr().String() {
		addresses = append(addresses, cfg.Advertise)
	}
	addresses = slices.DeleteFunc(addresses, func(a string) bool { return q.answered[a] })
	for _, m := range q.inc.members.Members() {
		if m.Store != q.inc.identity.Store && !q.checked[m.Store] {
			addresses = append(addresses, m.Address)
		}
	}
	var asking errgroup.Group
	asking.SetLimit(inquireAtOnce)
	for _, s := range q.inc.cfg.list().Identify(ctx, slices.Compact(slices.Sorted(slices.Values(addresses)))) {
		asking.Go(func() error { return q.heed(ctx, s) })
	}
	return asking.Wait()
}

func (q *inquiry) heed(ctx context.Context, s enrol.Sighting) error {
	inc := q.inc
	if err := preflight.CheckNotTwin(inc.cfg.Dir, s, inc.identity, inc.nonce); err != nil {
		return err
	}
	answered, checked := s.Err == nil, false
	switch {
	case !answered || s.Cluster != inc.identity.Cluster || s.Nonce == inc.nonce:
	case s.Store == 0:
		// Either its store is unusable, or it is about to start.
		answered = s.Objection != ""
	case inc.gone(s.Store) == liveness.Member:
		checked = q.learnMembers(ctx, s.Address) == nil && inc.network.Greet(ctx, s.Store) == nil
		answered = checked
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.metOther = q.metOther || s.Err == nil && s.Nonce != inc.nonce
	if q.answered[s.Address] = answered; checked {
		q.checked[s.Store] = true
	}
	return nil
}

// learnMembers does now what gossip would do soon.
func (q *inquiry) learnMembers(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	table, err := q.inc.cfg.list().AskTable(ctx, q.inc.identity.Cluster, address)
	if err == nil {
		q.inc.members.Merge(table)
	}
	return err
}

func (q *inquiry) unanswered(listed rpc.List) *unanswered {
	inc, open, known := q.inc, &unanswered{}, map[string]bool{}
	for _, m := range inc.members.Everyone() {
		known[m.Address] = true
		// A record that its node never wrote is left by an abandonment or a recovery, or by a grant that may not have arrived.
		unborn := m.Version == 0 && (wire.LifeOf(m.Store) > 0 || q.answered[m.Address])
		if m.Store != inc.identity.Store && !q.checked[m.Store] && !unborn && !inc.members.Removed(m.Store) {
			open.members = append(open.members, m.Store)
		}
	}
	q.hasPeer = q.hasPeer || len(open.members)+len(q.checked) > 0
	for _, address := range listed.Addresses {
		excused := q.hasPeer && (known[address] || q.recovered)
		if !excused && (!q.answered[address] || slices.Contains(listed.Unresolved, address)) {
			open.listed = append(open.listed, address)
		}
	}
	if name := inc.cfg.list().SharedName(); name != "" && len(open.listed) == 0 && !q.hasPeer && !q.metOther {
		open.listed = []string{name}
	}
	return open
}

// awaited returns those that ranges wait for because of the inquiry.
func (q *inquiry) awaited() unanswered {
	if open := q.open.Load(); open != nil {
		return *open
	}
	return unanswered{}
}

// explain returns nil if nobody is awaited.
func (u unanswered) explain() error {
	switch {
	case len(u.listed) > 0:
		return api.Errorf(api.Code_UNAVAILABLE, "the node cannot tell whether the cluster has outgrown its disk until another node answers at %s "+
			"of its --join list: start that node or, if it is no member, start this one without it in the list", u.listed[0])
	case len(u.members) > 0:
		return api.Errorf(api.Code_UNAVAILABLE, "the node cannot tell whether the cluster has outgrown its disk until node %d answers: "+
			"see 'waybill status'", wire.NodeOf(u.members[0]))
	}
	return nil
}
