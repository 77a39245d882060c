package enrol

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

var probeNextLife = probe.New("enrol_granted_next_life")

// Granter answers Join on a node that runs a store.
type Granter struct {
	DB      *kv.DB
	Members *member.Table
	Dial    Dial
	// Registered is closed once the table of nodes has this node, before which nothing is granted.
	Registered <-chan struct{}
	// CheckReplaceable fails if ranges cannot do without a store. It returns the other stores that have not said how far they have come.
	CheckReplaceable func(context.Context, wire.StoreID) (unheard []wire.StoreID, _ error)
	// Ending is called just before the record of a store that has been replaced is dropped.
	Ending func(context.Context, wire.StoreID)
}

// Join gives a store ID to the node that asks.
func (g Granter) Join(ctx context.Context, req *wire.JoinRequest) (*wire.JoinResponse, error) {
	if err := g.check(ctx, req); err != nil {
		return nil, err
	}
	var t terms
	for _, m := range g.Members.Members() {
		if m.Store == req.Previous || m.Address == req.Address && req.Previous == 0 {
			// This comes first, so that the asker learns what it waits for even while the table of nodes is not served.
			if err := g.weigh(ctx, req, m.Store, &t); err != nil {
				return nil, err
			}
		}
	}
	select {
	case <-g.Registered:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	store, err := g.commit(ctx, req, &t)
	if err != nil {
		return nil, err
	}
	if old := g.Members.Node(wire.NodeOf(store)); old != nil && old.Store != store {
		g.Ending(ctx, old.Store)
	}
	// Ranges that went on because the store was abandoned may lack writes that it has.
	spare := t.spare && !g.Members.Superseded(req.Previous)
	// The record ends the previous life everywhere. It stays silent until the node speaks for itself.
	g.Members.Merge(&wire.Gossip{Members: []*wire.Member{{
		Store: store, Address: req.Address, Protocol: req.Protocol, AgeMs: math.MaxUint32, LostKnowing: member.LastPutBack(g.Members.Everyone()), Unheard: t.unheard,
	}}})
	return &wire.JoinResponse{Store: store, Table: g.Members.Since(0), PreviousSpare: spare}, nil
}

// terms are those on which a node's store is given up.
type terms struct {
	// checked are the stores that all ranges can do without, and unheard those that did not say how far they had come.
	checked, unheard []wire.StoreID
	spare            bool
}

// weigh adds to the terms, or fails if the store must not be given up.
func (g Granter) weigh(ctx context.Context, req *wire.JoinRequest, store wire.StoreID, t *terms) (err error) {
	if t.unheard, err = g.CheckReplaceable(ctx, store); err != nil {
		return cmp.Or(g.checkGone(ctx, &wire.Registration{Store: store}, req.Address), err)
	}
	t.checked, t.spare = append(t.checked, store), store == req.Previous
	// A life that has never spoken helped no range, so the terms on which the one before was given up stand.
	if m := g.Members.Node(wire.NodeOf(store)); m.GetVersion() == 0 && wire.LifeOf(m.GetStore()) > 0 {
		t.unheard = member.Unexcused(m)
	}
	return nil
}

// uncheckedError names a store that a grant would end, and that has not been weighed.
type uncheckedError struct{ store wire.StoreID }

func (uncheckedError) Error() string { return "ranges may need the node's present store" }

// commit records the grant. Only the table of nodes says which store that ends: the asker's disk may be of an earlier life.
func (g Granter) commit(ctx context.Context, req *wire.JoinRequest, t *terms) (store wire.StoreID, err error) {
	for err == nil {
		_, err = g.DB.Update(ctx, func(tx *kv.Tx) (err error) {
			store, err = g.grant(ctx, registry{tx}, req, t.checked)
			return err
		})
		unchecked, again := errors.AsType[uncheckedError](err)
		if !again {
			break
		}
		err = g.weigh(ctx, req, unchecked.store, t)
	}
	return store, err
}

func (g Granter) check(ctx context.Context, req *wire.JoinRequest) error {
	if cluster := g.Members.Cluster(); req.Cluster != 0 && req.Cluster != cluster {
		return api.Errorf(api.Code_REFUSED, "the disk belongs to cluster %016x, and this is cluster %016x: check --store and --join",
			req.Cluster, cluster)
	}
	// Without this, a wrong --advertise would end the life of the node that really is there.
	there := g.Dial.identify(ctx, req.Address, nil)
	if there.Err != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "the cluster cannot reach the node at %s: check --advertise: %v", req.Address, there.Err)
	}
	if there.Nonce != req.Nonce {
		return api.Errorf(api.Code_REFUSED, "another node answers at %s: check --advertise", req.Address)
	}
	return nil
}

// grant ends no store but those that ranges are known to do without, or their nodes' earlier ones (U6).
func (g Granter) grant(ctx context.Context, r registry, req *wire.JoinRequest, checked []wire.StoreID) (store wire.StoreID, err error) {
	p, err := policy.ReadIn(r.tx, g.Members)
	if err != nil {
		return 0, err
	}
	if err := CheckVersion(p, req.Protocol); err != nil {
		return 0, err
	}
	known, err := r.recognise(req, p)
	switch {
	case err != nil:
	case known == nil:
		store, err = r.newNode()
	case known.Nonce == req.Nonce:
		return known.Store, nil
	default:
		if store, err = nextLife(known, req); err == nil {
			err = g.checkGone(ctx, known, req.Address)
		}
		if err == nil && !member.Among(checked, known.Store) {
			err = uncheckedError{known.Store}
		}
	}
	if err != nil {
		return 0, err
	}
	if known != nil {
		probeNextLife.Hit()
	}
	return store, r.write(known, &wire.Registration{Store: store, Address: req.Address, Nonce: req.Nonce})
}

// checkGone refuses, with ALREADY_EXISTS, to end a life that is running elsewhere, because it moved or its disk was copied.
// Silence there proves little: either node may have stalled, so it asks twice, and then waits for gossip to miss the store too.
func (g Granter) checkGone(ctx context.Context, known *wire.Registration, asker string) error {
	gossiped, _ := g.Members.Address(known.Store)
	silent := slices.DeleteFunc(slices.Compact([]string{known.Address, gossiped}), func(a string) bool { return a == "" || a == asker })
	for range 2 {
		sightings := g.Dial.Identify(ctx, silent)
		silent = nil
		for _, s := range sightings {
			if s.GetCluster() == g.Members.Cluster() && s.GetStore() == known.Store {
				return api.Errorf(api.Code_ALREADY_EXISTS, "node %d is still running at %s", wire.NodeOf(known.Store), s.Address)
			} else if s.Err != nil {
				silent = append(silent, s.Address)
			}
		}
	}
	if len(silent) > 0 && g.Members.Live(known.Store) {
		return api.Errorf(api.Code_UNAVAILABLE, "node %d was heard from moments ago, and may still be running at %s", wire.NodeOf(known.Store), silent[0])
	}
	return nil
}
