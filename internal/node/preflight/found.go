package preflight

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const askEvery = 100 * time.Millisecond

// MayFound refuses a second cluster (U5), and otherwise counts the nodes that are expected to form this one.
// identify gives what this node would answer to others.
func (n Node) MayFound(ctx context.Context, assumeNew bool, identify func() *wire.IdentifyResponse) (listed int, err error) {
	for {
		asked, joined := n.Wall(), n.Resolve(ctx, n.Join, nil)
		sightings := n.identifyListed(ctx, joined)
		own := identify()
		if own.Objection != "" {
			return 0, api.Errorf(api.Code_REFUSED, "this node %s", own.Objection)
		}
		if len(n.Join) == 0 && !assumeNew && !onLoopback(n.Advertise) {
			return 0, api.Errorf(api.Code_REFUSED, "this node has no --join list, so it cannot ask whether it belongs to a cluster whose other "+
				"nodes are off: start it with one, or pass --assume-new if it has never had a cluster")
		}
		if err := n.checkOwnName(ctx, own.Nonce); err != nil {
			return 0, err
		}
		if len(sightings) == 0 && !assumeNew {
			if err := n.checkNeighbours(); err != nil {
				return 0, err
			}
		}
		nonces, listening := map[uint64]bool{own.Nonce: true}, false
		var silent []string
		for _, s := range sightings {
			if err := objection(s, own.Nonce); err != nil {
				return 0, err
			}
			if listening = listening || s.GetListening(); s.Err != nil {
				silent = append(silent, s.Address)
			}
			if slices.Contains(joined.Addresses, s.Address) && (s.Err != nil || !nonces[s.Nonce]) {
				nonces[s.GetNonce()], listed = true, listed+1
			}
		}
		if err := checkNotAhead(asked, sightings, own.Nonce); err != nil {
			return 0, err
		}
		switch {
		case len(silent) > 0 && !assumeNew:
			return 0, api.Errorf(api.Code_UNAVAILABLE, "no node answers at %s, where one may have a cluster already: start every node of the "+
				"join list, or pass --assume-new if none has ever run", strings.Join(silent, ", "))
		case listed == 0 && n.SharedName() != "" && !assumeNew:
			return 0, api.Errorf(api.Code_UNAVAILABLE, "%s of the join list leads to this node alone, and may lack others that are off: "+
				"start them, or leave it out of --join for a cluster of one", n.SharedName())
		case !listening || assumeNew || !pace.Sleep(ctx, askEvery):
			// Calls that were cut short say nothing of the nodes that they missed.
			if listed == 0 || len(silent) > 0 || ctx.Err() != nil {
				return listed + 1, ctx.Err()
			}
			return listed + 1, n.checkNamed(ctx, sightings, own.Nonce)
		}
		listed = 0
	}
}

// checkNamed refuses a founder that no other node would join. An empty node looks for its cluster only through its own list.
func (n Node) checkNamed(ctx context.Context, sightings []enrol.Sighting, ownNonce uint64) error {
	var lists []string
	for _, s := range sightings {
		if s.Nonce == ownNonce {
			return nil // Some list has another name for this node.
		}
		lists = append(lists, s.Addresses...)
	}
	options := n.Options()
	if slices.Contains(lists, n.Advertise) || slices.Contains(options.Resolve(ctx, n.Others(lists)).Addresses, n.Advertise) {
		return nil
	}
	code := api.Code_REFUSED
	if slices.ContainsFunc(lists, options.LooksUp) {
		code = api.Code_UNAVAILABLE // A name may yet come to list this node.
	}
	return api.Errorf(code, "no other node's --join list leads to %s, so none would join a cluster that is founded there: "+
		"run init with --endpoints naming a node that those lists have", n.Advertise)
}

// checkNotAhead refuses a founder whose clock, read before the others were asked, is ahead of most of theirs. The first ranges
// have its clock alone to go by, and would wait for the time that it showed even once it is set right (T3).
func checkNotAhead(asked hlc.Timestamp, sightings []enrol.Sighting, ownNonce uint64) error {
	leads := map[uint64]time.Duration{}
	for _, s := range sightings {
		if s.GetWall() != 0 && s.Nonce != ownNonce {
			leads[s.Nonce] = time.Duration(asked) - time.Duration(s.Wall)
		}
	}
	if sorted := slices.Sorted(maps.Values(leads)); len(sorted) > 0 {
		if lead := sorted[(len(sorted)-1)/2]; lead > hlc.MaxOffset {
			return api.Errorf(api.Code_REFUSED, "this node's clock is %v ahead of most others in its join list: bring them within %v of "+
				"each other, and run init again", lead.Round(10*time.Millisecond), hlc.MaxOffset)
		}
	}
	return nil
}

// onLoopback reports whether no other machine can have known a node by an address.
func onLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // A malformed one has no host.
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// checkOwnName refuses to found a cluster under a name that leads to other nodes too, which this one would take for itself.
func (n Node) checkOwnName(ctx context.Context, ownNonce uint64) error {
	addresses := n.Others(n.Options().Resolve(ctx, []string{n.Advertise}).Addresses)
	for _, s := range n.Identify(ctx, addresses) {
		if s.Err == nil && s.Nonce != ownNonce {
			return api.Errorf(api.Code_REFUSED, "this node goes by %s, which also leads to the node at %s: give each an --advertise of its own", n.Advertise, s.Address)
		}
	}
	return nil
}

// identifyListed asks the nodes of the join list, and those of their lists in turn. A name whose lookup failed counts as silent.
func (n Node) identifyListed(ctx context.Context, next rpc.List) (sightings []enrol.Sighting) {
	seen := slices.Clone(n.Join)
	for len(next.Addresses) > 0 {
		var named []string
		for _, s := range n.Identify(ctx, next.Addresses) {
			if s.Err == nil && s.Cluster == 0 && slices.Contains(next.Unresolved, s.Address) {
				s.Err = errors.New("its lookup failed")
			}
			if sightings = append(sightings, s); s.GetCluster() == 0 {
				named = append(named, s.GetAddresses()...)
			}
		}
		named = slices.DeleteFunc(n.Others(named), func(address string) bool { return slices.Contains(seen, address) })
		seen, next = append(seen, named...), n.Resolve(ctx, named, nil)
		next.Addresses = slices.DeleteFunc(next.Addresses, func(address string) bool {
			return slices.ContainsFunc(sightings, func(s enrol.Sighting) bool { return s.Address == address })
		})
	}
	return sightings
}

func objection(s enrol.Sighting, ownNonce uint64) error {
	switch {
	case s.Incompatible():
		return s.Refusal()
	case s.IdentifyResponse == nil || s.Nonce == ownNonce:
		return nil
	case s.Cluster != 0:
		return HasCluster("the node at "+s.Address, s.Cluster)
	case s.Founding:
		return api.Errorf(api.Code_REFUSED, "the node at %s is being initialised: run init on one node only", s.Address)
	case s.Objection != "":
		return api.Errorf(api.Code_REFUSED, "the node at %s %s", s.Address, s.Objection)
	}
	return nil
}

// HasCluster is the refusal to found a cluster where some node has one.
func HasCluster(who string, cluster uint64) error {
	return api.Errorf(api.Code_REFUSED, "%s already belongs to cluster %s", who, clusterid.Name(cluster))
}
