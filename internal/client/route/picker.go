package route

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// A call that stays unserved doubts its route every refreshPasses, and after each of the first lostLookups
// passes in which no store knew the range, since the news may still be on its way to the node that is asked.
const refreshPasses, lostLookups = 12, 8

// picker decides where one call goes next. It does no I/O.
//
// A call makes passes over the replicas. A pass asks the holder, then each other replica, and has one node forward the
// request if the holder is out of reach. News of a later term or generation starts the pass anew.
// The caller pauses between passes, so stale nodes that point at each other cannot make it spin.
type picker struct {
	route *wire.Route
	first int // where in the replicas to start, so that calls spread over them

	pass      int
	asked     []wire.StoreID
	informant wire.StoreID // the last store in this pass that knew the range
	forwarded bool
	lost      int  // passes in a row in which no store knew the range
	disowned  bool // in this pass, the holder has said that nobody holds the range
	// prior is the earlier holder that the route's holder has named in this pass. The order of its handoff has not
	// arrived, and never will if it is cut off. So it is asked last, and is the one that the others may have to replace.
	prior wire.StoreID
	// queued says that the holder kept the call for as long as it keeps any, and named itself. The call may
	// have a place in a lock's queue there, which stalls if its turn comes while it is away.
	queued bool
}

// hop is one step of a pass.
type hop struct {
	// store is zero in a forwarding hop if any node will do.
	store   wire.StoreID
	forward bool
}

// next returns false when the pass is over.
func (c *picker) next(reachable func(wire.StoreID) bool) (hop, bool) {
	if c.queued {
		return hop{}, false
	}
	holder := c.route.Holder
	if c.hasHolder(reachable) && !slices.Contains(c.asked, holder) {
		return hop{store: holder}, true
	}
	cutOff := holder != 0 && !reachable(holder)
	if cutOff && c.informant != 0 && !c.forwarded {
		return hop{store: c.informant, forward: true}, true
	}
	replicas := c.route.Range.Replicas
	for i := range replicas {
		store := replicas[(c.first+c.pass+i)%len(replicas)].Store
		if store != c.prior && c.mayAsk(store, reachable) {
			return hop{store: store}, true
		}
	}
	if c.prior != 0 && c.mayAsk(c.prior, reachable) {
		return hop{store: c.prior}, true
	}
	return hop{forward: true}, c.informant == 0 && !c.forwarded
}

func (c *picker) mayAsk(store wire.StoreID, reachable func(wire.StoreID) bool) bool {
	return !slices.Contains(c.asked, store) && reachable(store)
}

func (c *picker) hasHolder(reachable func(wire.StoreID) bool) bool {
	return c.route.Holder != 0 && !c.disowned && reachable(c.route.Holder)
}

// missesHolder reports whether the route's holder is out of reach, or has been asked in this pass and has not served.
func (c *picker) missesHolder(reachable func(wire.StoreID) bool) bool {
	return !c.queued && (!c.hasHolder(reachable) || slices.Contains(c.asked, c.route.Holder))
}

// failed notes a hop that brought no answer.
func (c *picker) failed(h hop) {
	if h.forward {
		c.forwarded = true
	} else {
		c.asked = append(c.asked, h.store)
	}
}

// redirected notes a hop's redirect, with the route that it gave for the call's key, if any.
func (c *picker) redirected(h hop, heard *wire.Route) {
	wasHolder := !h.forward && h.store == c.route.Holder
	if heard != nil {
		c.hear(heard)
	}
	c.failed(h)
	if heard != nil && !h.forward {
		c.informant = h.store
	}
	if wasHolder && heard.GetHolder() == 0 {
		c.disowned = true
	}
	if wasHolder && heard != nil && heard.Range.Id == c.route.Range.Id && heard.Term < c.route.Term && c.route.Range.ReplicaOn(heard.Holder) != nil {
		c.prior = heard.Holder
	} else if c.prior != 0 && heard.GetHolder() == c.route.Holder {
		c.asked = append(c.asked, c.prior) // The lease has arrived since, and the prior holder would only keep the call.
	}
	c.queued = !h.forward && heard.GetHolder() == h.store && c.route.Holder == h.store
}

// hear takes in a route for the call's key.
func (c *picker) hear(heard *wire.Route) {
	known := c.route
	c.route = newest(known, heard)
	if c.route.Range.Generation > known.Range.Generation || c.route.Term > known.Term || known.Holder == 0 && c.route.Holder != 0 {
		c.asked, c.disowned, c.prior = c.asked[:0], false, 0
	}
}

// endPass starts the next pass, and says whether to look for a better route.
func (c *picker) endPass() (lookUp bool) {
	c.lost++
	if c.informant != 0 {
		c.lost = 0
	}
	if c.queued {
		c.pass, c.queued = 0, false // so that the pause is the shortest
	}
	c.pass++
	c.asked, c.informant, c.forwarded, c.disowned, c.prior = c.asked[:0], 0, false, false, 0
	return c.lost > 0 && c.lost <= lostLookups || c.pass%refreshPasses == 0
}

// holds reports whether the range holds key or, in reverse, the keys just below it.
func holds(d *wire.Descriptor, key []byte, reverse bool) bool {
	if reverse {
		return bytes.Compare(d.GetStart(), key) < 0 && bytes.Compare(key, d.GetEnd()) <= 0
	}
	return bytes.Compare(d.GetStart(), key) <= 0 && bytes.Compare(key, d.GetEnd()) < 0
}

// newest combines two routes that overlap: the higher generation wins and, within a range, the
// higher term. It returns known itself if heard adds nothing.
func newest(known, heard *wire.Route) *wire.Route {
	described, leased := known, known
	if heard.Range.Generation > known.Range.Generation {
		described = heard
	}
	if heard.Range.Id != known.Range.Id || !wire.SameEra(heard.Range.Generation, known.Range.Generation) {
		return described
	}
	if heard.Term > known.Term || heard.Term == known.Term && heard.Holder != 0 && heard.Holder != known.Holder {
		leased = heard
	}
	if described == leased {
		return described
	}
	return &wire.Route{Range: described.Range, Holder: leased.Holder, Term: leased.Term}
}
