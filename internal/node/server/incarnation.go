package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/transport"
	"github.com/tallowmere/waybill/internal/jobs/fence"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/node/kvservice"
	"github.com/tallowmere/waybill/internal/node/monitor"
	"github.com/tallowmere/waybill/internal/node/rescue/live"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/node/serving"
	"github.com/tallowmere/waybill/internal/node/startup"
	"github.com/tallowmere/waybill/internal/placement/maintenance"
	"github.com/tallowmere/waybill/internal/placement/slowness"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// incarnation is one run of one store, with everything that is built on it.
type incarnation struct {
	cfg      *Config
	identity *wire.Identity
	log      *slog.Logger
	server   *rpc.Server
	drained  atomic.Bool
	hedging  atomic.Bool
	began    time.Time

	admission *admission.Controller
	disk      *diskspace.Disk
	network   *transport.Transport
	storage   storage
	members   *member.Table
	liveness  *liveness.Table
	store     *store.Store
	db        *kv.DB
	admin     *admin.Service
	keeper    *maintenance.Maintainer
	restores  *restore.Service
	jobs      *job.Manager
	indexed   *kvservice.Indexes
	api       http.Handler
	console   http.Handler
	meter     monitor.Meter
	monitor   *monitor.Service
	events    *eventlog.Log
	recovery  *rewind.Gate
	survivor  *live.Survivor
	writes    *fence.Gate

	// stale is closed, by markStale, when the store must never run again.
	stale     chan struct{}
	markStale func()
	faults    faults
	inquiry   startup.Inquiry
	asides    asides
	// twin gets the reason to exit if the store has missed a recovery, or another process runs it. nonce tells this one from that.
	twin  chan error
	nonce uint64
	// registered is closed once the cluster's table of nodes has this one's address.
	registered chan struct{}
	fullStores atomic.Pointer[fullStores]
	// verdict is the latest on whether this node is slow, if there has been one.
	verdict atomic.Pointer[slowness.Verdict]
	// warming ends once the node has read its indexes.
	warming context.Context
	// unavailable counts the replicas whose ranges have been unserved for some seconds.
	unavailable atomic.Int64
	// informedAt is when the node last had the newest revocations of a peer, or of the cluster's table.
	informedAt atomic.Pointer[time.Time]
	// founded has the answer to the caller of Init that began this incarnation, if one did. Only the node's own loop uses it.
	founded map[string]initReply
	// stops undo the steps that started the incarnation, and run in reverse.
	stops []func()
}

func startIncarnation(n *Node, identity *wire.Identity) (*incarnation, error) {
	inc := &incarnation{
		cfg: &n.cfg, identity: identity, events: n.events, began: time.Now(),
		log:  slog.New(slog.NewMultiHandler(n.cfg.Logger.With("node", wire.NodeOf(identity.Store)).Handler(), n.events.Warnings())),
		twin: make(chan error, 1), nonce: n.standing.Load().Nonce,
		stale: make(chan struct{}), registered: make(chan struct{}), admission: admission.NewController(n.cfg.Limits.Admission),
	}
	inc.markStale, inc.faults.stopped = sync.OnceFunc(func() { close(inc.stale) }), make(chan error, 1)
	recovered := n.dir.Exists(n.dir.Store().Loss)
	inc.asides.inc, inc.asides.dir = inc, n.dir
	inc.faults.reads = n.reads
	inc.faults.patience, inc.faults.endPatience = context.WithCancel(n.ctx)
	saved, err := member.Load(n.cfg.FS, n.dir.Store().Members)
	if err != nil {
		return nil, err
	}
	if inc.recovery, err = rewind.NewGate(rewind.Beside(n.cfg.FS, n.dir.Store().Loss)); err != nil {
		return nil, err
	}
	inc.members = member.NewTable(identity.Cluster, &wire.Member{Store: identity.Store, Address: n.cfg.Advertise, Zone: n.cfg.Zone, Protocol: n.cfg.Protocol.Newest})
	inc.members.Now, inc.members.Jumps = n.clock.Trusted, n.clock.Jumps
	saved.GivenUp = member.Union(saved.GivenUp, inc.recovery.Order().GivenUp) // The table's file may be lost.
	inc.members.Recall(saved)
	if inc.members.Removed(identity.Store) {
		return nil, enrol.Decommissioned(wire.NodeOf(identity.Store))
	}
	if err := enrol.CheckVersion(inc.members.Policy(), n.cfg.Protocol.Newest); err != nil {
		return nil, err
	}
	if inc.storage, err = n.openStorage(identity, inc.log); err != nil {
		return nil, err
	}
	if err = inc.recallMembers(n); err == nil {
		err = inc.openSurvivor(n)
	}
	if err != nil {
		return nil, errors.Join(err, inc.close())
	}
	inc.heedRevocations()
	inc.warmUp()
	inc.server = n.newServer()
	if err := inc.startRanges(n); err != nil {
		inc.server.Stop()
		return nil, errors.Join(err, inc.close())
	}
	if identity.Store == enrol.Founder && n.diskCurrent && inc.liveness.BoundAtStart() == 0 {
		inc.members.BeginFirstRun()
	}
	inc.startServices(n)
	inc.serveRecoveries()
	gossip := member.NewGossip(member.Config{
		Table: inc.members, Seeds: func(ctx context.Context) []string { return inc.listed(ctx).Addresses }, Dial: n.cfg.dial, FS: n.cfg.FS, Path: n.dir.Store().Members, Logger: inc.log,
		Exchanged: inc.noteInformed, TablesNow: func(ctx context.Context) (hlc.Timestamp, error) { return systable.Now(ctx, inc.db) },
	})
	inc.admin.SpreadRevocations = gossip.SpreadRevocations
	wire.RegisterMembersServer(inc.server, gossip)
	wire.RegisterClocksServer(inc.server, clockServer{inc: inc})
	wire.RegisterSealsServer(inc.server, sealServer{inc: inc})
	inc.publish()
	inc.background(gossip.Run, inc.keepRoster, inc.keepPublishing, inc.register, inc.raiseClusterVersion, inc.clearVacantRange, inc.healDamage, inc.scrub, inc.watchUnserved)
	inc.background(inc.keepShowingRuns, inc.settleContests, inc.yieldToSuccessor, inc.inquire(recovered), inc.asides.watch, inc.keepReadingClocks, inc.watchSpeed, inc.keepHeedingRevocations)
	inc.background(inc.storeEvents, inc.sweepEvents, inc.tellOfMembers, inc.tellOfRanges, inc.keepOrders(n.dir.Store().Root), inc.keepInformed)
	return inc, nil
}

// startRanges starts the store, and the paths by which messages and requests reach it.
func (inc *incarnation) startRanges(n *Node) (err error) {
	self, markStale := inc.identity.Store, inc.markStale
	inc.disk = inc.storage.disk
	runs := reactor.New()
	network := transport.New(transport.Config{
		Cluster: inc.identity.Cluster, Self: self, Members: inc.members, Clock: n.clock, Position: inc.storage.raft.Position,
		RPC: inc.cfg.rpcOptions(), Superseded: markStale, Limits: inc.cfg.Limits.Transport, Logger: inc.log,
		Admission: inc.admission, Disk: inc.disk, FlushTrouble: inc.storage.engine.FlushTrouble, Reactor: runs,
	})
	inc.network = network
	inc.onClose(network.Close)
	inc.liveness, err = liveness.Start(liveness.Config{
		Self: self, Clock: n.clock, Disk: notes{inc.storage.raft, inc}, Send: network.SendHeartbeat, Stale: markStale, Logger: inc.log,
		Inquiring: !n.diskCurrent,
	})
	if err != nil {
		return err
	}
	inc.onClose(inc.liveness.Close)
	inc.liveness.SetSlow(inc.speed().Slow())
	inc.members.Supporters = inc.liveness.Supporters
	inc.chooseReferees() // before any heartbeat, or a few peers would pass for a majority at either end
	if !n.diskCurrent {
		if err := inc.heedSuccessor(n); err != nil {
			return err
		}
	}
	inc.writes = fence.NewGate(inc.members)
	router := route.NewNode(route.NodeConfig{
		Cluster: admin.ClusterName(inc.identity.Cluster), Self: self, Clock: n.clock, Members: inc.members, Run: inc.members.Run, RPC: inc.cfg.rpcOptions(),
		Hedging:        inc.hedging.Load,
		OtherAddresses: inc.otherAddresses, GivenUp: inc.members.GivenUp, FencedAt: inc.writes.FencedAt,
		Cells: func() map[wire.StoreID]uint32 { return inc.keeper.Cells() }, DirectPeers: inc.cfg.Limits.DirectPeers,
	})
	settings := inc.cfg.Limits.settings().Following(inc.members.Policy)
	inc.store, err = store.Open(store.Config{
		ID: self, Engine: inc.storage.engine, Log: inc.storage.raft, Clock: n.clock, Liveness: inc.liveness,
		Network: network, Cluster: router, Logger: inc.log, Fatal: inc.fatal, Reactor: runs,
		DiskFull:  inc.refusesWrites,
		TakeRoom:  inc.takeRoom,
		Writable:  inc.writes.Writable,
		LostUntil: inc.members.LostUntil, Past: past{inc.members}, Recovery: inc.survivor, Directory: router.Cached, Generation: router.CachedGeneration,
		Zones: inc.members.Zone, Has: inc.members.Has, Neighbours: sealNeighbours{inc}, History: func() time.Duration { return settings().History },
		PageBytes: inc.cfg.Limits.PageBytes, PageScanned: inc.cfg.Limits.PageScanned, OutcomeTime: inc.cfg.Limits.OutcomeTime,
	})
	if err == nil {
		if err = inc.survivor.Attach(n.ctx, inc.store); err != nil {
			inc.store.Close()
		}
	}
	if err != nil {
		router.Close()
		return err
	}
	inc.storage.engine.Persevere(inc.faults.patience)
	requests := kvservice.Start(kvservice.Config{
		Store: inc.store, Fetch: network.Fetch, Disk: inc.disk, Router: router, ClockOK: inc.liveness.ClockOK, Logger: inc.log,
		Meter: &inc.meter, Admission: inc.admission, TakesLeases: inc.takesLeases,
		May: inc.may, MayBeStandby: inc.mayBeStandby, Reactor: runs,
	})
	requests.Register(inc.server)
	inc.indexed = &requests.Indexes
	network.Start(inc.server, inc.liveness, inc.store, inc.admission.Loaded)
	inc.db = kv.New(router)
	inc.onClose(func() {
		// Each of these may be waiting for those before it, and none may outlast the store.
		inc.store.Stop(inc.drained.Load(), func() {
			router.Close()
			requests.Close()
			inc.server.Stop()
		})
	})
	inc.background(inc.followHedging(settings))
	inc.background(inc.followPermits(settings))
	return nil
}

func (inc *incarnation) takesLeases(store wire.StoreID) bool {
	return inc.members.Active(store) && !inc.members.Node(wire.NodeOf(store)).GetSlow() && inc.network.Connected(store)
}

func (inc *incarnation) onClose(stop func()) { inc.stops = append(inc.stops, stop) }

// background runs each task until the incarnation is closed.
func (inc *incarnation) background(tasks ...func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for _, task := range tasks {
		wg.Go(func() { task(ctx) })
	}
	inc.onClose(func() {
		cancel()
		wg.Wait()
	})
}

func (inc *incarnation) close() error {
	inc.faults.endPatience()
	for _, stop := range slices.Backward(inc.stops) {
		stop()
	}
	return inc.storage.close()
}

func (inc *incarnation) register(ctx context.Context) {
	for range (retry.Policy{First: time.Second, Max: 2 * time.Second}).Attempts(ctx) {
		err := enrol.Register(ctx, inc.db, inc.identity.Store, inc.cfg.Advertise, inc.liveness.Accepted)
		if err == nil {
			close(inc.registered)
			return
		}
		if ctx.Err() == nil {
			inc.log.Warn("cannot record this node's address", "error", err)
		}
	}
}

func (inc *incarnation) ready() error {
	select {
	case <-inc.registered:
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "the node has not reached a majority since it started")
	}
	if member.Draining(inc.members.Policy(), inc.ownRecord()) {
		return api.Errorf(api.Code_UNAVAILABLE, "the node is draining")
	}
	if !inc.liveness.ClockOK() {
		return api.Errorf(api.Code_UNAVAILABLE, "the node's clock is too far from the others'")
	}
	return inc.may(serving.TakeClients)
}

func (inc *incarnation) ownRecord() *wire.Member {
	return inc.members.Node(wire.NodeOf(inc.identity.Store))
}

// otherAddresses returns those that are the cluster's, though no member may have them.
func (inc *incarnation) otherAddresses() []string {
	addresses := slices.Clone(inc.cfg.Join)
	for _, m := range inc.members.Everyone() {
		if inc.members.Removed(m.Store) {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}
