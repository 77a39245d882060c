package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

const (
	// successorTimeout passes while a restarted store waits for its old promises to lapse.
	successorTimeout = time.Second
	successorsAsked  = 6
	// contestTime lets the peers refuse one of two twins, if they can.
	contestTime = 5 * time.Second
)

// heedSuccessor ends a store that has gone on elsewhere, before it has met any peer. One that knew no better, such as
// another old copy or a node that was off since the move, would accept it, and then take the sound store for the old one.
//
// It fails if the store still runs at this one's advertised address. A peer that had heard nothing since the copy was
// made would take this run for a restart, and the original for an old disk.
func (inc *incarnation) heedSuccessor(n *Node) (twin error) {
	listed := inc.listed(n.ctx).Addresses
	ctx, cancel := context.WithTimeout(n.ctx, successorTimeout)
	defer cancel()
	var known []string
	for _, m := range inc.members.Members() {
		known = append(known, m.Address)
	}
	var asking sync.WaitGroup
	if len(n.cfg.list().Others(known)) > 0 && n.cfg.Advertise != n.cfg.Listener.Addr().String() { // A lone store asks in its inquiry.
		asking.Go(func() {
			twin = preflight.CheckNotTwin(n.cfg.Dir, n.cfg.list().Identify(ctx, []string{n.cfg.Advertise})[0], inc.identity, inc.nonce)
		})
	}
	// All the addresses that an old disk knows may have been left too.
	for _, address := range n.cfg.list().Others(slices.Concat(sample(n.cfg.list().Others(known)), sample(listed))) {
		asking.Go(func() {
			table, _ := n.cfg.list().AskTable(ctx, inc.identity.Cluster, address) // R4 does not rest on an answer.
			if inc.members.Disowns(table) {
				return
			}
			inc.members.HearRun(table)
			inc.members.SetPolicy(table.GetPolicy()) // It has what was revoked while this node was down (W4).
			for _, m := range table.GetMembers() {
				if m.Store == inc.identity.Store && m.Address != n.cfg.Advertise && inc.liveness.Lacks(m.Runs) &&
					preflight.CheckNotTwin(n.cfg.Dir, n.cfg.list().Identify(n.ctx, []string{m.Address})[0], inc.identity, inc.nonce) != nil {
					inc.liveness.FoundOld(m.Store)
					cancel()
				}
			}
		})
	}
	asking.Wait()
	inc.heedRevocations()
	return twin
}

func sample(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), successorsAsked)]
}

// settleContests greets one member after another while some other process gossips as this store. The first that has
// accepted the other one says so (R4). Heartbeats would do that, but a store that has no replicas sends none.
func (inc *incarnation) settleContests(ctx context.Context) {
	firstSeen := map[uint64]time.Time{}
	for pace.Sleep(ctx, liveness.Tick) {
		select {
		case <-ctx.Done():
		case address := <-inc.members.Contested():
			others := slices.DeleteFunc(inc.members.Stores(), func(s wire.StoreID) bool { return s == inc.identity.Store || !inc.members.Live(s) })
			if len(others) > 0 {
				_ = inc.network.Greet(ctx, others[rand.N(len(others))]) // A contest that lasts is signalled again.
			}
			if err := inc.yield(ctx, address, firstSeen); err != nil {
				inc.twin <- errors.Join(err, inc.asides.dir.Displace(inc.identity))
				return
			}
		}
	}
}

// yield decides a contest that no peer does, since none has met either process. A store with no replicas has nothing to lose,
// so it gives way to a twin with a higher nonce. firstSeen has the time for each such nonce.
func (inc *incarnation) yield(ctx context.Context, address string, firstSeen map[uint64]time.Time) error {
	if address == inc.cfg.Advertise || len(inc.store.Ranges()) > 0 {
		return nil
	}
	s := inc.cfg.list().Identify(ctx, []string{address})[0]
	if preflight.CheckNotTwin(inc.cfg.Dir, s, inc.identity, inc.nonce) == nil || s.Nonce < inc.nonce {
		return nil
	}
	if firstSeen[s.Nonce] = cmp.Or(firstSeen[s.Nonce], time.Now()); time.Since(firstSeen[s.Nonce]) < contestTime {
		return nil
	}
	return preflight.Displaced(inc.cfg.Dir, inc.identity, fmt.Sprintf("node %d is still running at %s", wire.NodeOf(s.Store), address))
}
