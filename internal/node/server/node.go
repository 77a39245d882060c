// Package server puts a node together and runs it.
//
// A node is either joining, when it has no store and can only be initialised or join a
// cluster, or in an incarnation, which is one run of a store with everything built on it. A store that proves
// damaged, out of date or superseded never runs again (R4). The node is then joining again: it asks the
// cluster for its next life, and only then sets the old files aside.
package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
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
	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/node/diskhealth"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/node/startup"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

var (
	probeDamaged = probe.New("server_store_damaged")
	probeRetired = probe.New("server_store_retired")
)

const (
	// longestDrain leaves time to close within the 30 s that supervisors commonly allow.
	longestDrain = 25 * time.Second
	// lingerTime lets the requests that were sent before a drain get their redirects.
	lingerTime = 100 * time.Millisecond
	// farewellTime lets a node that must stop save and spread the reason, and finish its requests.
	farewellTime = 2 * time.Second
)

// Node is a running node.
type Node struct {
	book    *account.Book
	cfg     Config
	clock   *hlc.Clock
	dir     *datadir.Dir
	sectors *sectors
	reads   *diskhealth.Reads
	shared  *sharedListener
	// events and lastLines outlast an incarnation.
	events    *eventlog.Log
	lastLines lastLines
	// lastPolled is the latest event of a call that is polled, with its author.
	lastPolled atomic.Value

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	done   chan struct{}
	err    error // set before done is closed

	standing atomic.Pointer[standing]
	inits    chan initRequest
	// diskCurrent says that this process made the store or has finished an inquiry for it. Only the node's own loop uses it.
	diskCurrent bool
	calls       startup.Calls
}

// standing is replaced only by the node's own loop.
type standing struct {
	startup.Standing
	incarnation *incarnation
}

// Start opens the node's store, if it has a usable one, and serves in the background.
func Start(cfg Config) (*Node, error) {
	cfg.setDefaults()
	n := &Node{cfg: cfg, clock: hlc.NewClock(cfg.Wall), done: make(chan struct{}), inits: make(chan initRequest)}
	n.cfg.Logger = slog.New(slog.NewMultiHandler(cfg.Logger.Handler(), slog.NewTextHandler(&n.lastLines, nil)))
	n.events = eventlog.New(n.clock.Trusted, n.cfg.Logger)
	if cfg.Limits.SteadyTime != 0 {
		n.clock.SteadyTime, n.clock.Jumps = cfg.Limits.SteadyTime, nil
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	files := newDescriptors(cfg.Logger)
	n.reads = &diskhealth.Reads{FS: cfg.FS}
	n.sectors = &sectors{FS: patientFS{n.reads, files, n.ctx}}
	n.cfg.FS, n.book = n.sectors, newBook(&cfg)
	run := n.run
	if err := n.begin(); api.HasCode(err, api.Code_DISK_FULL) {
		run = n.runOnceThereIsRoom
	} else if err != nil {
		n.shutDown(err)
		return nil, err
	}
	go func() { n.shutDown(run()) }()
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
	n.heedSavedRevocations()
	n.shared = newSharedListener(n.cfg.Listener, n.cfg.Logger)
	n.beginJoining(identity, nil)
	n.serveHTTP()
	return n.startStore(identity, err)
}

// startStore runs the store whose identity has been read, with that result, if there is one and it may.
func (n *Node) startStore(identity *wire.Identity, err error) error {
	var pending *share.Share
	if identity != nil {
		pending, err = share.Load(n.cfg.FS, n.dir.Store())
	}
	switch {
	case identity == nil || err != nil:
	case n.cfg.Cluster != 0 && identity.Cluster != n.cfg.Cluster && !pending.Concerns(n.cfg.Cluster):
		err = api.Errorf(api.Code_REFUSED, "the store in %s belongs to cluster %s, not %s: check --store and --cluster",
			n.cfg.Dir, clusterid.Name(identity.Cluster), clusterid.Name(n.cfg.Cluster))
	case pending != nil && !pending.Order.Running():
		err = n.beginMuster(identity, pending)
	case identity.Successor != 0:
		err = errSuperseded(n.cfg.Dir, identity.Successor)
	case identity.Displaced:
		err = preflight.Displaced(n.cfg.Dir, identity, "another has taken over")
	case identity.Retired:
		err = cmp.Or(n.checkSavedPeers(identity), error(errRetired))
	default:
		if err = n.checkNoTwin(identity); err == nil {
			err = n.checkSavedPeers(identity)
		}
		if err == nil {
			err = n.upgrade(identity)
		}
		if err == nil {
			err = n.beginIncarnation(identity)
		}
	}
	return n.unlessDamaged(err)
}

// unlessDamaged has the node ask for its next life if its store could not start for that reason.
func (n *Node) unlessDamaged(err error) error {
	if api.HasCode(err, api.Code_DAMAGED) {
		probeDamaged.Hit()
		n.update(func(s *standing) { s.Unusable = err })
		return nil
	}
	return err
}

var errRetired = api.Errorf(api.Code_DAMAGED, "the store is damaged, or older than the cluster remembers it")

func (n *Node) update(edit func(*standing)) {
	next := *n.standing.Load()
	edit(&next)
	n.standing.Store(&next)
}

func (n *Node) beginJoining(identity *wire.Identity, unusable error) {
	n.standing.Store(&standing{Standing: startup.NewStanding(identity, unusable)})
	n.shared.handTo(n.newJoiningServer(), true)
}

func (n *Node) beginIncarnation(identity *wire.Identity) error {
	n.update(func(s *standing) { s.Identity = identity })
	inc, err := startIncarnation(n, identity)
	if err != nil {
		return err
	}
	n.update(func(s *standing) { s.incarnation, s.Unusable = inc, nil })
	n.shared.handTo(inc.server, false)
	n.checks().NoteStore()
	inc.log.Info("serving", "address", n.cfg.Advertise, "life", wire.LifeOf(identity.Store))
	return nil
}

// run goes from joining to an incarnation and back, until the node is closed or cannot go on.
func (n *Node) run() (err error) {
	for err == nil && n.ctx.Err() == nil {
		if s := n.standing.Load(); s.incarnation != nil {
			err = n.serve(s.incarnation)
		} else if s.Muster != nil {
			err = n.awaitSurvivors(s)
		} else if err = n.joinOrFound(); n.ctx.Err() != nil && errors.Is(err, context.Canceled) {
			return nil // It was closed while it made its store.
		}
	}
	return err
}

// runOnceThereIsRoom is for a log that could not write its last frame again. That takes room where the file system copies on write.
func (n *Node) runOnceThereIsRoom() error {
	if err := n.withRoom(func() error { return n.startStore(n.dir.Identity()) }); err != nil && n.ctx.Err() == nil {
		return err
	}
	return n.run()
}

// serve returns when the node is closed, or after the incarnation has ended.
func (n *Node) serve(inc *incarnation) error {
	for {
		changed := inc.members.Changed()
		if err := enrol.CheckVersion(inc.members.Policy(), n.cfg.Protocol.Newest); err != nil {
			return err
		}
		if inc.members.Removed(inc.identity.Store) {
			inc.log.Info("this node is decommissioned, and stops")
			pace.Sleep(n.ctx, farewellTime)
			n.cancel()
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return nil
		case req := <-n.inits:
			inc.answerInit(req)
		case err := <-inc.faults.stopped:
			return n.reopen(inc, err)
		case err := <-inc.twin:
			return err
		case rival := <-inc.members.Rival():
			pace.Sleep(n.ctx, farewellTime)
			return errRival(rival)
		case <-inc.stale:
			return n.retire(inc)
		case <-inc.members.Retired():
			return n.retire(inc)
		}
	}
}

func (n *Node) retire(inc *incarnation) error {
	probeRetired.Hit()
	// The store's log has grown since it started, so after a restart its peers might accept it.
	mark := func() error { return n.dir.Retire(inc.identity) }
	err := mark()
	n.beginJoining(inc.identity, errRetired)
	if err := inc.close(); err != nil {
		inc.log.Warn("closing the retired store", "error", err)
	}
	if err != nil {
		err = n.withRoom(mark)
	}
	return err
}

// reopen starts a store again that damage has stopped. If that meets the damage too, the store is unusable.
func (n *Node) reopen(inc *incarnation, cause error) error {
	n.beginJoining(inc.identity, nil)
	n.diskCurrent = !inc.liveness.Inquiring()
	inc.log.Error("damage has stopped the store, which starts again", "error", errors.Join(cause, inc.close()))
	if !pace.Sleep(n.ctx, time.Second) {
		return nil
	}
	return n.unlessDamaged(n.withRoom(func() error { return n.beginIncarnation(inc.identity) }))
}

func (n *Node) shutDown(cause error) {
	n.cancel()
	for _, listener := range []net.Listener{n.cfg.Listener, n.cfg.HTTP} {
		if listener != nil {
			listener.Close()
		}
	}
	if n.shared != nil {
		if inc := n.current(); inc != nil {
			n.update(func(s *standing) { s.incarnation = nil })
			cause = errors.Join(cause, inc.close())
		}
		n.shared.close()
	}
	n.wg.Wait()
	if n.dir != nil {
		cause = errors.Join(cause, n.dir.Close())
	}
	n.err = cause
	close(n.done)
}

func (n *Node) current() *incarnation { return n.standing.Load().incarnation }

// Store returns the ID of the running store, or zero if there is none.
func (n *Node) Store() wire.StoreID {
	if inc := n.current(); inc != nil {
		return inc.identity.Store
	}
	return 0
}

// KV returns the node's own client, which reaches all keys, or nil if no store is running.
func (n *Node) KV() *kv.DB {
	if inc := n.current(); inc != nil {
		return inc.db
	}
	return nil
}

// Ready returns nil if the node should be sent clients, and otherwise the reason why not.
func (n *Node) Ready() error {
	s := n.standing.Load()
	if s.incarnation == nil {
		return s.WhyNotServing()
	}
	return cmp.Or(s.incarnation.inquiry.Awaited().Explain(), s.incarnation.ready(), s.incarnation.working())
}

// Drain hands the node's leases to other nodes, for as long as they keep leaving and ctx allows. Close should follow.
func (n *Node) Drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestDrain)
	defer cancel()
	if inc := n.current(); inc != nil {
		inc.drained.Store(true)
		inc.admin.Drain(ctx)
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
