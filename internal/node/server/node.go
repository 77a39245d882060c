// Package server puts a node together and runs it.
//
// A node is either in its lobby, where it has no store and can only be initialised or join a
// cluster, or in a life, which is one store with everything built on it. A store that proves
// damaged, out of date or superseded ends its life (R4). The node goes back to the lobby, asks the
// cluster for its next life, and only then sets the old files aside.
package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

var (
	probeDamaged = probe.New("server_store_damaged")
	probeRetired = probe.New("server_store_retired")
)

const (
	// lingerTime lets the requests that were sent before a drain get their redirects.
	lingerTime = 100 * time.Millisecond
	// farewellTime lets a decommissioned node save and spread that news, and finish its requests.
	farewellTime = 2 * time.Second
)

// Node is a running node.
type Node struct {
	cfg   Config
	clock *hlc.Clock
	dir   *datadir.Dir
	front *front

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	done   chan struct{}
	err    error // set before done is closed

	standing atomic.Pointer[standing]
	inits    chan initRequest
	// lastCall is the latest call to the lobby from a node that took this one for a member of its cluster.
	lastCall atomic.Pointer[memberCall]
}

// standing is where a node stands towards its cluster. Only the node's own loop replaces it.
type standing struct {
	nonce uint64
	since time.Time // when the nonce was drawn
	// identity is what the disk names, if anything.
	identity *wire.Identity
	// unusable says why the store on the disk cannot run.
	unusable error
	// cannotJoin says why the last attempt to join failed, if a cluster was there to join.
	cannotJoin error
	founding   bool
	life       *life
}

// Start opens the node's store, if it has a usable one, and serves in the background.
func Start(cfg Config) (*Node, error) {
	cfg.setDefaults()
	n := &Node{cfg: cfg, clock: hlc.NewClock(cfg.Wall), done: make(chan struct{}), inits: make(chan initRequest)}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	if err := n.begin(); err != nil {
		n.shutDown(err)
		return nil, err
	}
	go func() { n.shutDown(n.run()) }()
	return n, nil
}

func (n *Node) begin() (err error) {
	if err := n.cfg.check(); err != nil {
		return err
	}
	if n.dir, err = datadir.Open(n.cfg.FS, n.cfg.Dir); err != nil {
		return err
	}
	identity, err := n.dir.Identity()
	n.front = newFront(n.cfg.Listener, n.cfg.Logger)
	n.enterLobby(identity, nil)
	n.serveHTTP()
	switch {
	case identity == nil:
	case n.cfg.Cluster != 0 && identity.Cluster != n.cfg.Cluster:
		err = api.Errorf(api.Code_REFUSED, "the store in %s belongs to cluster %s, not %s: check --store and --cluster",
			n.cfg.Dir, clusterid.Name(identity.Cluster), clusterid.Name(n.cfg.Cluster))
	case identity.Retired:
		err = errRetired
	default:
		if err = n.upgrade(identity); err == nil {
			err = n.enterLife(identity)
		}
	}
	if api.HasCode(err, api.Code_DAMAGED) {
		probeDamaged.Hit()
		n.update(func(s *standing) { s.unusable = err })
		return nil
	}
	return err
}

var errRetired = api.Errorf(api.Code_DAMAGED, "the store is older than the cluster remembers it")

func (n *Node) update(edit func(*standing)) {
	next := *n.standing.Load()
	edit(&next)
	n.standing.Store(&next)
}

func (n *Node) enterLobby(identity *wire.Identity, unusable error) {
	n.standing.Store(&standing{nonce: rand.Uint64() | 1, since: time.Now(), identity: identity, unusable: unusable})
	n.front.show(n.newLobbyServer(), true)
}

func (n *Node) enterLife(identity *wire.Identity) error {
	n.update(func(s *standing) { s.identity = identity })
	l, err := startLife(n, identity)
	if err != nil {
		return err
	}
	n.update(func(s *standing) { s.life, s.unusable = l, nil })
	n.front.show(l.server, false)
	l.log.Info("serving", "address", n.cfg.Advertise, "life", wire.LifeOf(identity.Store))
	return nil
}

// run goes from the lobby to a life and back, until the node is closed or cannot go on.
func (n *Node) run() (err error) {
	for err == nil && n.ctx.Err() == nil {
		if l := n.standing.Load().life; l != nil {
			err = n.live(l)
		} else {
			err = n.waitInLobby()
		}
	}
	return err
}

// live returns when the node is closed, or after the life has ended.
func (n *Node) live(l *life) error {
	for {
		changed := l.members.Changed()
		if err := enrol.CheckVersion(l.members.Policy(), n.cfg.Protocol.Newest); err != nil {
			return err
		}
		if l.members.Removed(l.identity.Store) {
			l.log.Info("this node is decommissioned, and stops")
			pace.Sleep(n.ctx, farewellTime)
			n.cancel()
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return nil
		case req := <-n.inits:
			req.reply <- initReply{err: hasCluster("this node", l.identity.Cluster)}
		case <-l.stale:
			return n.retire(l)
		case <-l.members.Retired():
			return n.retire(l)
		}
	}
}

func (n *Node) retire(l *life) error {
	probeRetired.Hit()
	// The store's log has grown since it started, so after a restart its peers might accept it.
	err := n.dir.Retire(l.identity)
	n.enterLobby(l.identity, errRetired)
	if err := l.close(); err != nil {
		l.log.Warn("closing the retired store", "error", err)
	}
	return err
}

func (n *Node) shutDown(cause error) {
	n.cancel()
	for _, l := range []net.Listener{n.cfg.Listener, n.cfg.HTTP} {
		if l != nil {
			l.Close()
		}
	}
	if n.front != nil {
		if l := n.current(); l != nil {
			n.update(func(s *standing) { s.life = nil })
			cause = errors.Join(cause, l.close())
		}
		n.front.close()
	}
	n.wg.Wait()
	if n.dir != nil {
		cause = errors.Join(cause, n.dir.Close())
	}
	n.err = cause
	close(n.done)
}

func (n *Node) current() *life { return n.standing.Load().life }

// Store returns the ID of the running store, or zero if there is none.
func (n *Node) Store() wire.StoreID {
	if l := n.current(); l != nil {
		return l.identity.Store
	}
	return 0
}

// KV returns the node's own client, which reaches all keys, or nil if no store is running.
func (n *Node) KV() *kv.DB {
	if l := n.current(); l != nil {
		return l.db
	}
	return nil
}

// Ready returns nil if the node should be sent clients, and otherwise the reason why not.
func (n *Node) Ready() error {
	s := n.standing.Load()
	if s.life == nil {
		return s.whyNotServing()
	}
	return s.life.ready()
}

// Drain hands the node's leases to other nodes, for as long as ctx allows. Close should follow.
func (n *Node) Drain(ctx context.Context) {
	if l := n.current(); l != nil {
		l.admin.Drain(ctx)
		pace.Sleep(ctx, lingerTime)
	}
}

// Done is closed once the node has stopped, whether it was closed, was decommissioned or could not go on.
func (n *Node) Done() <-chan struct{} { return n.done }

// Close stops the node. If it had stopped by itself, the error says why.
func (n *Node) Close() error {
	n.cancel()
	<-n.done
	return n.err
}
