package startup

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/store"
)

const inquireAtOnce = 32

// Inquiry is a restarted store's check that the cluster has not outgrown it.
//
// A range's only voter has nobody to vouch for it after a restart, and its disk may date from before the range had others (R6).
// So it waits for an inquiry: every address of the join list must answer, and every member that this disk or an answer
// names must check the disk (R4). The inquiry lasts for listenTime at least, in which members that nothing names may call.
//
// A listed address is excused only if a living member can speak for it. Otherwise even that of a lost node must answer,
// since the cluster may have grown there again (U7).
type Inquiry struct {
	Started
	// hasPeer says that some round has found a member to check the disk. If that one is then abandoned, the operator answers for it.
	hasPeer bool
	// open is what the last round of questions left.
	open atomic.Pointer[Unanswered]

	mu       sync.Mutex
	answered map[string]bool
	checked  map[wire.StoreID]bool
	// metOther says that some address has led to another node than this one.
	metOther bool
}

// Started is the running store that inquires.
type Started struct {
	Identity *wire.Identity
	List     preflight.List
	Dir      string
	// Nonce is how the node knows its own answers.
	Nonce uint64
	// Aliased says that the node advertises another address than it listens on.
	Aliased bool
	// Recovered says that an operator has named all survivors, so that any listed address may be a lost node's.
	Recovered bool

	Members  *member.Table
	Liveness *liveness.Table
	Store    *store.Store
	// Greet has a member check this store's disk.
	Greet func(context.Context, wire.StoreID) error
	// Gone says whether a store is still a member.
	Gone   func(wire.StoreID) liveness.Fate
	Logger *slog.Logger
}

// Unanswered is who an inquiry waits for.
type Unanswered struct {
	Members []wire.StoreID
	// Listed are the addresses of the join list that no awaited member has.
	Listed []string
}

// Run asks until no replica has need of it. It fails only if another process runs this store.
func (q *Inquiry) Run(ctx context.Context) error {
	q.answered, q.checked = map[string]bool{}, map[wire.StoreID]bool{}
	defer q.open.Store(nil)
	var complained time.Time
	for began := time.Now(); q.Liveness.Inquiring() && q.Store.Unvouched(); {
		if q.Store.AloneInDoubt() {
			listed := q.List.Resolve(ctx, q.List.Join, q.Members.Everyone())
			if err := q.askAll(ctx, listed); err != nil {
				return err
			}
			open := q.unanswered(listed)
			q.open.Store(open)
			switch {
			case time.Since(began) < listenTime:
			case len(open.Members)+len(open.Listed) == 0:
				q.Members.SetRuns(q.Liveness.Runs()) // A loss must be known before anything is served (F4).
				q.Liveness.EndInquiry()
				return nil
			case time.Since(complained) > complainEvery:
				q.Logger.Warn(open.Explain().Error())
				complained = time.Now()
			}
		}
		if !pace.Sleep(ctx, liveness.Tick) {
			return nil
		}
	}
	q.Liveness.EndInquiry()
	return nil
}

func (q *Inquiry) askAll(ctx context.Context, listed rpc.List) error {
	// A copy may have been started with all its original's flags.
	addresses := slices.Clone(listed.Addresses)
	if q.Aliased {
		addresses = append(addresses, q.List.Advertise)
	}
	addresses = slices.DeleteFunc(addresses, func(a string) bool { return q.answered[a] })
	for _, m := range q.Members.Members() {
		if m.Store != q.Identity.Store && !q.checked[m.Store] {
			addresses = append(addresses, m.Address)
		}
	}
	var asking errgroup.Group
	asking.SetLimit(inquireAtOnce)
	for _, s := range q.List.Identify(ctx, slices.Compact(slices.Sorted(slices.Values(addresses)))) {
		asking.Go(func() error { return q.heed(ctx, s) })
	}
	return asking.Wait()
}

func (q *Inquiry) heed(ctx context.Context, s enrol.Sighting) error {
	if err := preflight.CheckNotTwin(q.Dir, s, q.Identity, q.Nonce); err != nil {
		return err
	}
	answered, checked := s.Err == nil, false
	switch {
	case !answered || s.Cluster != q.Identity.Cluster || s.Nonce == q.Nonce:
	case s.Store == 0:
		// Either its store is unusable, or it is about to start.
		answered = s.Objection != ""
	case q.Gone(s.Store) == liveness.Member:
		checked = q.learnMembers(ctx, s.Address) == nil && q.Greet(ctx, s.Store) == nil
		answered = checked
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.metOther = q.metOther || s.Err == nil && s.Nonce != q.Nonce
	if q.answered[s.Address] = answered; checked {
		q.checked[s.Store] = true
	}
	return nil
}

// learnMembers does now what gossip would do soon.
func (q *Inquiry) learnMembers(ctx context.Context, address string) error {
	table, err := q.List.AskTable(ctx, q.Identity.Cluster, address)
	if err == nil {
		q.Members.Merge(table)
	}
	return err
}

func (q *Inquiry) unanswered(listed rpc.List) *Unanswered {
	open, known := &Unanswered{}, map[string]bool{}
	for _, m := range q.Members.Everyone() {
		known[m.Address] = true
		// A record that its node never wrote is left by an abandonment or a recovery, or by a grant that may not have arrived.
		unborn := m.Version == 0 && (wire.LifeOf(m.Store) > 0 || q.answered[m.Address])
		if m.Store != q.Identity.Store && !q.checked[m.Store] && !unborn && !q.Members.Removed(m.Store) {
			open.Members = append(open.Members, m.Store)
		}
	}
	q.hasPeer = q.hasPeer || len(open.Members)+len(q.checked) > 0
	for _, address := range listed.Addresses {
		excused := q.hasPeer && (known[address] || q.Recovered)
		if !excused && (!q.answered[address] || slices.Contains(listed.Unresolved, address)) {
			open.Listed = append(open.Listed, address)
		}
	}
	if name := q.List.SharedName(); name != "" && len(open.Listed) == 0 && !q.hasPeer && !q.metOther {
		open.Listed = []string{name}
	}
	return open
}

// Awaited returns those that ranges wait for because of the inquiry.
func (q *Inquiry) Awaited() Unanswered {
	if open := q.open.Load(); open != nil {
		return *open
	}
	return Unanswered{}
}

// Explain returns nil if nobody is awaited.
func (u Unanswered) Explain() error {
	switch {
	case len(u.Listed) > 0:
		return api.Errorf(api.Code_UNAVAILABLE, "the node cannot tell whether the cluster has outgrown its disk until another node answers at %s "+
			"of its --join list: start that node or, if it is no member, start this one without it in the list", u.Listed[0])
	case len(u.Members) > 0:
		return api.Errorf(api.Code_UNAVAILABLE, "the node cannot tell whether the cluster has outgrown its disk until node %d answers: "+
			"see 'waybill status'", wire.NodeOf(u.Members[0]))
	}
	return nil
}
