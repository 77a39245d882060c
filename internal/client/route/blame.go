package route

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// blame says why a call was not served. A replica's word that the range has no holder counts for more than the
// fate of the last copy, which only shows where the search stood when the time ran out.
func (c *call) blame() error {
	r := c.router
	switch {
	case c.unheld && !api.HasCode(c.cause, api.Code_OVERLOADED):
		return r.whyUnheld(c.route.Range)
	case c.cause != nil:
		return c.cause
	case c.route.Holder != 0 && !r.reachable(c.route.Holder):
		return r.link(c.route.Holder).fault()
	case c.queued:
		return api.Errorf(api.Code_UNAVAILABLE, "node %d serves it, but the request may be waiting for an undecided transaction or import",
			wire.NodeOf(c.route.Holder))
	}
	return r.whyUnheld(c.route.Range)
}

// whyUnheld names the silent nodes of a range, if it has no majority without them.
func (r *Router) whyUnheld(d *wire.Descriptor) error {
	var silent []string
	voters := 0
	for _, replica := range d.Replicas {
		if replica.Role == wire.Replica_LEARNER {
			continue
		}
		voters++
		if !r.reachable(replica.Store) {
			silent = append(silent, fmt.Sprint("node ", wire.NodeOf(replica.Store)))
		}
	}
	if len(silent) == 0 || 2*len(silent) < voters {
		return api.Errorf(api.Code_UNAVAILABLE, "no replica serves it, and 'waybill status' says why")
	}
	slices.Sort(silent)
	return api.Errorf(api.Code_UNAVAILABLE, "it needs %d of its %d replicas, and no answer comes from %s", voters/2+1, voters, strings.Join(silent, " or "))
}
