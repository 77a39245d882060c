package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// A replica is current if its range could go on with it, were another node taken away (R11). The status, a drain
// and a node's readiness all go by that.

var (
	// askAgain outlasts the moments after a handoff or a split, in which a holder has yet to hear from its followers.
	askAgain = retry.Policy{First: pollTime, Max: 10 * pollTime, Patience: 1500 * time.Millisecond}
	// awaitCatchUp has no end.
	awaitCatchUp = retry.Policy{First: pollTime / 5, Max: time.Second}
)

const (
	// catchUpsAtOnce is how many ranges a node that has started asks at a time. Their holders are busy with its return already.
	catchUpsAtOnce = 64
	// A range that has not answered in catchUpAnswerTime no longer counts among those, since it may never.
	catchUpAnswerTime = 200 * time.Millisecond
)

// roster has each node's description of itself, by its present store.
type roster map[wire.StoreID]*api.Node

func rosterOf(nodes []*api.Node) roster {
	all := roster{}
	for _, n := range nodes {
		all[wire.NewStoreID(n.Id, n.Life)] = n
	}
	return all
}

// holderCounts reports whether a range's holder takes a store's replica for current.
func holderCounts(r *wire.Route, store wire.StoreID) bool {
	return slices.Contains(r.Current, store)
}

// current returns the voters of a served range that are live and current. A holder takes a moment to notice a
// restart, so the node's own word is needed too.
func (all roster) current(r *wire.Route) []wire.StoreID {
	return slices.DeleteFunc(voters(r.Range), func(store wire.StoreID) bool {
		return !all[store].GetLive() || all[store].Unvouched || !holderCounts(r, store)
	})
}

// lagging returns the voters of a served range that are live and not current.
func (all roster) lagging(r *wire.Route) []wire.StoreID {
	current := all.current(r)
	return slices.DeleteFunc(voters(r.Range), func(store wire.StoreID) bool { return !all[store].GetLive() || slices.Contains(current, store) })
}

// apart returns the nodes of two stores that are not in touch, and so could not go on together, or else nil.
func (all roster) apart(stores []wire.StoreID) []uint32 {
	for _, a := range stores {
		for _, b := range stores {
			if slices.Contains(all[a].UnheardNodes, wire.NodeOf(b)) {
				return slices.Sorted(slices.Values(nodesOf([]wire.StoreID{a, b})))
			}
		}
	}
	return nil
}

// sound reports whether a range is served, has three voters or more, and each is current and in touch with all its peers. That is
// true of nearly all, so it allocates nothing.
func (all roster) sound(r *wire.Route) bool {
	return r.Holder != 0 && len(r.Range.Replicas) >= balance.Replicas && !slices.ContainsFunc(r.Range.Replicas, func(replica *wire.Replica) bool {
		n := all[replica.Store]
		return replica.Role != wire.Replica_VOTER || !n.GetLive() || n.Unvouched || len(n.UnheardNodes) > 0 || !holderCounts(r, replica.Store)
	})
}

// doubtful reports whether a range is served, and has live voters that it could not go on with.
func (all roster) doubtful(r *wire.Route) bool {
	return r.Holder != 0 && !all.sound(r) && (len(all.lagging(r)) > 0 || all.apart(all.current(r)) != nil)
}

// needs reports whether a range would stop without a node that is not its only voter.
func (all roster) needs(r *wire.Route, node uint32) bool {
	others := slices.DeleteFunc(all.current(r), func(store wire.StoreID) bool { return wire.NodeOf(store) == node })
	size := len(voters(r.Range))
	return r.Holder != 0 && size > 1 && (2*len(others) <= size || all.apart(others) != nil)
}

// resolveDoubts asks the doubtful ranges again for a moment, so that ordinary changes do not make the status flap.
func (s *Service) resolveDoubts(ctx context.Context, f *findings) {
	for tries := range askAgain.Attempts(ctx) {
		all := rosterOf(f.nodes)
		if !slices.ContainsFunc(f.ranges, all.doubtful) {
			return
		}
		if tries == 0 {
			continue
		}
		f.ranges = lookAgain(ctx, f.ranges, all.doubtful, s.describeOr)
		f.nodes = s.nodes(ctx)
	}
}

// lookAgain replaces the doubtful routes with those of all the ranges that have their keys now.
func lookAgain(ctx context.Context, routes []*wire.Route, doubtful func(*wire.Route) bool,
	describeOr func(context.Context, []byte, *wire.Descriptor) *wire.Route,
) []*wire.Route {
	found := make([][]*wire.Route, len(routes))
	var asked errgroup.Group
	asked.SetLimit(rangesAtOnce)
	for i, old := range routes {
		if !doubtful(old) {
			found[i] = routes[i : i+1]
			continue
		}
		asked.Go(func() error {
			for rest := old.Range.Span(); !rest.Empty(); {
				r := describeOr(ctx, rest.Start, old.Range)
				found[i], rest.Start = append(found[i], r), r.Range.End
			}
			return nil
		})
	}
	_ = asked.Wait()
	return slices.Concat(found...)
}

// judgeCurrent names the live nodes that ranges cannot rely on.
func (f findings) judgeCurrent(r report) {
	all, behind, apart := rosterOf(f.nodes), map[wire.StoreID][]*wire.Descriptor{}, map[string][]*wire.Descriptor{}
	for _, route := range f.ranges {
		if !all.doubtful(route) {
			continue
		}
		for _, store := range all.lagging(route) {
			behind[store] = append(behind[store], route.Range)
		}
		if pair := all.apart(all.current(route)); pair != nil {
			names := fmt.Sprintf("%d and %d", pair[0], pair[1])
			apart[names] = append(apart[names], route.Range)
		}
	}
	for _, store := range slices.Sorted(maps.Keys(behind))[:min(len(behind), maxExamples)] {
		why := "is behind or out of touch"
		if all[store].Unvouched {
			why = "has restarted, and is not vouched for yet"
		}
		r.problem("Node %d %s in %s: %s. Stop no other node meanwhile. If this lasts, check its CPU, disk and network, "+
			"or move its replicas to other nodes with 'waybill node decommission %[1]d'.",
			wire.NodeOf(store), why, count(len(behind[store]), "range"), examples(behind[store]))
	}
	for _, names := range slices.Sorted(maps.Keys(apart))[:min(len(apart), maxExamples)] {
		r.problem("Nodes %s are not in touch, and share %s: %s. Stop no other node meanwhile, and check the network between them.",
			names, count(len(apart[names]), "range"), examples(apart[names]))
	}
}

// CaughtUp reports whether AwaitCatchUp has seen the node catch up.
func (s *Service) CaughtUp() bool { return s.caughtUp.Load() }

// AwaitCatchUp returns once each range that has a voter on this node, in this life or an earlier one, has counted
// this store as current. A range that no node serves is passed over, so that it keeps no node from serving the others.
func (s *Service) AwaitCatchUp(ctx context.Context) {
	var asking errgroup.Group
	turns := make(chan struct{}, catchUpsAtOnce)
	err := s.visitSomeRanges(ctx, keys.All, func(*wire.Descriptor) bool { return false }, func(hint *wire.Route) error {
		if s.votesIn(hint.Range) {
			turns <- struct{}{}
			asking.Go(func() error { return s.awaitCurrent(ctx, hint.Range, sync.OnceFunc(func() { <-turns })) })
		}
		return nil
	})
	s.caughtUp.Store(cmp.Or(asking.Wait(), err, ctx.Err()) == nil)
}

func (s *Service) votesIn(d *wire.Descriptor) bool {
	return slices.Contains(nodesOf(voters(d)), wire.NodeOf(s.cfg.Members.Self()))
}

// awaitCurrent is AwaitCatchUp for the ranges that now have one's keys.
func (s *Service) awaitCurrent(ctx context.Context, hint *wire.Descriptor, endTurn func()) error {
	defer endTurn()
	rest := hint.Span()
	return awaitCatchUp.Do(ctx, nil, func() error {
		for !rest.Empty() {
			slow := time.AfterFunc(catchUpAnswerTime, endTurn)
			r := s.describeOr(ctx, rest.Start, hint)
			slow.Stop()
			if r.Holder != 0 && s.votesIn(r.Range) && (!holderCounts(r, s.cfg.Members.Self()) || !s.cfg.Vouched(r.Range.Id)) {
				return api.Errorf(api.Code_UNAVAILABLE, "the replica of range %d has not caught up", r.Range.Id)
			}
			rest.Start = r.Range.End
		}
		return nil
	})
}
