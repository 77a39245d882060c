package admin

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// transferTries bounds the tries of a transfer that meets other changes to its range.
const transferTries = 40

// TransferLease implements api.Admin.
func (s *Service) TransferLease(ctx context.Context, req *api.TransferLeaseRequest) (*api.TransferLeaseResponse, error) {
	key, err := userKey(req.Key)
	if err != nil {
		return nil, err
	}
	if req.Node == 0 {
		return &api.TransferLeaseResponse{}, s.moveLease(ctx, key)
	}
	target, err := s.member(ctx, req.Node)
	switch {
	case err != nil:
		return nil, err
	case s.draining(ctx, target):
		return nil, api.Errorf(api.Code_REFUSED, "node %d is draining, and takes no leases", req.Node)
	case target.Slow && !target.OnProbation:
		return nil, api.Errorf(api.Code_REFUSED, "node %d is slow, and takes no leases until that has passed", req.Node)
	case !s.answers(ctx, target.Store):
		return nil, api.Errorf(api.Code_REFUSED, "node %d is not live", req.Node)
	}
	for failures := range tryAgain.Attempts(ctx) {
		if err = s.transfer(ctx, key, target); !api.HasCode(err, api.Code_REFUSED) || failures+1 == transferTries {
			break
		}
	}
	return &api.TransferLeaseResponse{}, err
}

// moveLease gives a lease to any active voter other than its holder.
func (s *Service) moveLease(ctx context.Context, key []byte) error {
	r, err := s.describe(ctx, key)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(voters(r.Range), func(v wire.StoreID) bool { return v == r.Holder })
	others = s.quickest(others)
	if slices.ContainsFunc(others, s.active) {
		others = slices.DeleteFunc(others, func(v wire.StoreID) bool { return !s.active(v) })
	} else {
		// Gossip may not know yet that they have started, or no longer drain.
		others = slices.DeleteFunc(others, func(v wire.StoreID) bool {
			m, err := s.member(ctx, wire.NodeOf(v))
			return err != nil || m.Store != v || s.draining(ctx, m) || !s.answers(ctx, v)
		})
	}
	if len(others) == 0 {
		return api.Errorf(api.Code_REFUSED, "no other node with a replica of range %d is live and takes leases", r.Range.Id)
	}
	// Gossip takes seconds to notice that a node has gone.
	for _, to := range s.connectedFirst(ctx, others) {
		if _, err = s.router.Do(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: to}}); !api.HasCode(err, api.Code_REFUSED) {
			break
		}
	}
	return err
}

// connectedFirst shuffles stores, and puts first one that this node has a connection to, if there is any.
// A handoff to a store that has just died would leave its range unserved for a while.
func (s *Service) connectedFirst(ctx context.Context, stores []wire.StoreID) []wire.StoreID {
	rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	for i, store := range stores[:len(stores)-1] {
		brief, cancel := context.WithTimeout(ctx, pollTime)
		_, err := s.router.Conn(brief, store)
		cancel()
		if err == nil {
			return slices.Concat(stores[i:], stores[:i])
		}
	}
	slices.Reverse(stores)
	return stores
}

// quickest leaves out the slow stores, but not those on probation if no other could take a lease.
func (s *Service) quickest(stores []wire.StoreID) []wire.StoreID {
	record := func(store wire.StoreID) *wire.Member { return s.cfg.Members.Node(wire.NodeOf(store)) }
	choice := slices.ContainsFunc(stores, func(v wire.StoreID) bool { return s.active(v) && !record(v).GetSlow() })
	return slices.DeleteFunc(stores, func(v wire.StoreID) bool { return record(v).GetSlow() && (choice || !record(v).GetOnProbation()) })
}

// draining asks the node itself before it says yes, since gossip may lag behind an undrain.
func (s *Service) draining(ctx context.Context, m *wire.Member) bool {
	if !member.Draining(s.cfg.Members.Policy(), m) {
		return false
	}
	own := s.ask(ctx, m.Store)
	return own == nil || own.Draining
}

func (s *Service) transfer(ctx context.Context, key []byte, target *wire.Member) error {
	lend := &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: target.Store}}
	_, refusal := s.router.Do(ctx, lend)
	if !api.HasCode(refusal, api.Code_REFUSED) {
		return refusal
	}
	r, err := s.describe(ctx, key)
	if err != nil || slices.Contains(voters(r.Range), target.Store) {
		return cmp.Or(err, refusal)
	}
	change := &wire.ChangeReplicas{Add: target.Store, Remove: s.displaced(r, target), Generation: r.Range.Generation}
	job.AwaitHandOn(ctx, s.router, r.Range, change.Remove)
	if _, err = s.router.Do(ctx, &wire.Request{Key: key, ChangeReplicas: change}); err == nil {
		_, err = s.router.Do(ctx, lend)
	}
	return err
}

// displaced picks the replica that makes way for one on target: the target's own earlier life, a
// silent one, one in the target's zone, or that of the fullest node. It is zero if there is room.
func (s *Service) displaced(r *wire.Route, target *wire.Member) wire.StoreID {
	stores := voters(r.Range)
	if i := slices.IndexFunc(stores, func(v wire.StoreID) bool { return wire.NodeOf(v) == wire.NodeOf(target.Store) }); i >= 0 {
		return stores[i]
	}
	if len(stores) < s.voters().Of(r.Range) {
		return 0
	}
	rank := func(store wire.StoreID) uint64 {
		m := s.cfg.Members.Node(wire.NodeOf(store))
		switch {
		case !s.cfg.Members.Live(store):
			return 2 << 32
		case m.Zone == target.Zone:
			return 1<<32 + uint64(m.Replicas)
		default:
			return uint64(m.Replicas)
		}
	}
	others := slices.DeleteFunc(stores, func(v wire.StoreID) bool { return v == r.Holder })
	return slices.MaxFunc(others, func(a, b wire.StoreID) int { return cmp.Compare(rank(a), rank(b)) })
}

// Drain marks this node as draining, at which maintenance hands its leases to others. It returns when no
// lease that is left has anywhere to go, or when ctx ends.
// It also gives up once none has left for five seconds.
func (s *Service) Drain(ctx context.Context) {
	s.cfg.Members.Update(func(m *wire.Member) { m.State = wire.Member_DRAINING })
	const stalled = 5 * time.Second
	stays := func(d *wire.Descriptor) bool { return !slices.ContainsFunc(voters(d), s.active) }
	for fewest, moved := math.MaxInt, time.Now(); time.Since(moved) < stalled; {
		left := len(slices.DeleteFunc(s.cfg.Held(), stays))
		if left < fewest {
			fewest, moved = left, time.Now()
		}
		if left == 0 || !pace.Sleep(ctx, pollTime) {
			return
		}
	}
}
