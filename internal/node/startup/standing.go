// Package startup decides what a node does between its start and its store's first request: whether it joins a cluster,
// founds one, waits for the other survivors of a recovery, or first has its disk checked. The package server carries that out.
package startup

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
)

// RetryEvery is the pause between a waiting node's calls to the others.
const RetryEvery = 100 * time.Millisecond

const complainEvery = 10 * time.Second

// An empty disk cannot say whether it replaced a full one, but the rest of a cluster keeps calling a member's
// address, several times a second. So a node listens for listenTime before it is part of a new cluster, and such
// a call stands in the way for callMemory.
const listenTime, callMemory = time.Second, 3 * time.Second

// Standing is where a node stands towards its cluster.
type Standing struct {
	Nonce uint64
	// Identity is what the disk names, if anything.
	Identity *wire.Identity
	// Unusable says why the store on the disk cannot run.
	Unusable error
	// CannotJoin says why the last attempt to join failed, if a cluster was there to join.
	CannotJoin error
	Founding   bool
	// Muster is set while the store waits to carry out its share of a recovery.
	Muster *Muster

	since time.Time // when the nonce was drawn
}

// NewStanding is that of a node which runs no store from now on.
func NewStanding(identity *wire.Identity, unusable error) Standing {
	return Standing{Nonce: rand.Uint64() | 1, since: time.Now(), Identity: identity, Unusable: unusable}
}

// ListensFor returns how much longer the node must listen before it may be part of a new cluster.
func (s *Standing) ListensFor() time.Duration { return listenTime - time.Since(s.since) }

// WhyNotServing is the answer of a node that runs no store.
func (s *Standing) WhyNotServing() error {
	switch {
	case s.Muster != nil:
		return s.Muster.Explain()
	case s.Unusable != nil && s.CannotJoin != nil:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is waiting to rejoin its cluster, because %v; it cannot yet: %v", s.Unusable, s.CannotJoin)
	case s.Unusable != nil:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is waiting to rejoin its cluster, because %v", s.Unusable)
	case s.Identity != nil || s.Founding:
		return api.Errorf(api.Code_UNAVAILABLE, "the node is starting")
	case s.CannotJoin != nil:
		return api.Errorf(api.Code_UNAVAILABLE, "the node cannot join a cluster yet: %v", s.CannotJoin)
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "the node belongs to no cluster yet: run 'waybill init', or check its --join list")
	}
}

// Calls remembers the latest call from a node that took this one for a member of its cluster.
type Calls struct{ last atomic.Pointer[memberCall] }

type memberCall struct {
	cluster uint64
	at      time.Time
}

// Note takes the cluster that a call names, if any.
func (c *Calls) Note(cluster uint64) {
	if cluster != 0 {
		c.last.Store(&memberCall{cluster, time.Now()})
	}
}

// Objection says what keeps a node that runs no store from being part of a new cluster. named is the cluster that it was told to join.
func (s *Standing) Objection(dir string, named uint64, calls *Calls) string {
	switch call := calls.last.Load(); {
	case s.Unusable != nil:
		return fmt.Sprintf("has the store of an earlier cluster in %s: %v", dir, s.Unusable)
	case named != 0:
		return "was started to join cluster " + clusterid.Name(named)
	case call != nil && time.Since(call.at) < callMemory:
		return fmt.Sprintf("is still called by running nodes of cluster %s, so it may have lost its disk: "+
			"start it with a --join that names them, or else stop them", clusterid.Name(call.cluster))
	}
	return ""
}
