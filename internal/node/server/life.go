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
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/transport"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/node/kvservice"
	"github.com/tallowmere/waybill/internal/node/monitor"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/store"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// life is one run of one store, with everything that is built on it.
type life struct {
	cfg      *Config
	identity *wire.Identity
	log      *slog.Logger
	server   *rpc.Server

	admission *admission.Controller
	disk      *diskspace.Disk
	network   *transport.Transport
	storage   storage
	members   *member.Table
	liveness  *liveness.Table
	store     *store.Store
	db        *kv.DB
	admin     *admin.Service
	jobs      *job.Manager
	api       http.Handler
	console   http.Handler
	meter     monitor.Meter

	// stale is closed when a peer proves that the store must not go on.
	stale chan struct{}
	// registered is closed once the cluster's table of nodes has this one's address.
	registered chan struct{}
	// fullStores lists the live stores whose disks are nearly full.
	fullStores atomic.Pointer[[]wire.StoreID]
	// stops undo the steps that started the life, and run in reverse.
	stops []func()
}

func startLife(n *Node, identity *wire.Identity) (*life, error) {
	l := &life{
		cfg: &n.cfg, identity: identity, log: n.cfg.Logger.With("node", wire.NodeOf(identity.Store)),
		stale: make(chan struct{}), registered: make(chan struct{}), admission: admission.NewController(n.cfg.Limits.Admission),
	}
	saved, err := member.Load(n.cfg.FS, n.dir.Store().Members)
	if err != nil {
		return nil, err
	}
	l.members = member.NewTable(identity.Cluster, &wire.Member{Store: identity.Store, Address: n.cfg.Advertise, Zone: n.cfg.Zone, Protocol: n.cfg.Protocol.Newest})
	if l.members.Merge(saved); l.members.Removed(identity.Store) {
		return nil, enrol.Decommissioned(wire.NodeOf(identity.Store))
	}
	if err := enrol.CheckVersion(l.members.Policy(), n.cfg.Protocol.Newest); err != nil {
		return nil, err
	}
	if l.storage, err = n.openStorage(identity, l.log); err != nil {
		return nil, err
	}
	l.server = n.newServer()
	if err := l.startRanges(n); err != nil {
		l.server.Stop()
		return nil, errors.Join(err, l.close())
	}
	l.startServices()
	gossip := member.NewGossip(member.Config{
		Table: l.members, Seeds: n.others(n.cfg.Join), Dial: n.cfg.dial, FS: n.cfg.FS, Path: n.dir.Store().Members, Logger: l.log,
	})
	wire.RegisterMembersServer(l.server, gossip)
	l.publish()
	l.background(gossip.Run, l.keepPublishing, l.register, l.raiseClusterVersion, l.clearVacantRange)
	return l, nil
}

// startRanges starts the store, and the paths by which messages and requests reach it.
func (l *life) startRanges(n *Node) (err error) {
	self, markStale := l.identity.Store, sync.OnceFunc(func() { close(l.stale) })
	l.disk = diskspace.New(l.cfg.FS, l.cfg.Dir, wire.NodeOf(self))
	network := transport.New(transport.Config{
		Cluster: l.identity.Cluster, Self: self, Members: l.members, Clock: n.clock, Position: l.storage.raft.Position,
		RPC: l.cfg.rpcOptions(), Superseded: markStale, Limits: l.cfg.Limits.Transport, Logger: l.log,
		Admission: l.admission, Disk: l.disk,
	})
	l.network = network
	l.onClose(network.Close)
	l.liveness, err = liveness.Start(liveness.Config{
		Self: self, Clock: n.clock, Disk: l.storage.raft, Send: network.SendHeartbeat, Stale: markStale, Logger: l.log,
	})
	if err != nil {
		return err
	}
	l.onClose(l.liveness.Close)
	router := route.NewNode(route.NodeConfig{
		Cluster: admin.ClusterName(l.identity.Cluster), Self: self, Clock: n.clock, Members: l.members, RPC: l.cfg.rpcOptions(),
		OtherAddresses: l.otherAddresses, DirectPeers: l.cfg.Limits.DirectPeers,
	})
	l.store, err = store.Open(store.Config{
		ID: self, Engine: l.storage.engine, Log: l.storage.raft, Clock: n.clock, Liveness: l.liveness,
		Network: network, Cluster: router, Logger: l.log, Fatal: l.cfg.Fatal,
		DiskFull:  func(store wire.StoreID) bool { return l.diskFull(store) || network.DiskFull(store) },
		PageBytes: l.cfg.Limits.PageBytes, PageScanned: l.cfg.Limits.PageScanned,
	})
	if err != nil {
		router.Close()
		return err
	}
	requests := kvservice.Start(kvservice.Config{
		Store: l.store, Fetch: network.Fetch, Disk: l.disk, Router: router, ClockOK: l.liveness.ClockOK, Logger: l.log,
		Meter: &l.meter, Admission: l.admission,
	})
	requests.Register(l.server)
	network.Start(l.server, l.liveness, l.store, l.admission.Loaded)
	l.db = kv.New(router)
	l.onClose(func() {
		// Each of these may be waiting for those before it, and none may outlast the store.
		router.Close()
		requests.Close()
		l.server.Stop()
		l.store.Close()
	})
	return nil
}

func (l *life) onClose(stop func()) { l.stops = append(l.stops, stop) }

// background runs each task until the life is closed.
func (l *life) background(tasks ...func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for _, task := range tasks {
		wg.Go(func() { task(ctx) })
	}
	l.onClose(func() {
		cancel()
		wg.Wait()
	})
}

func (l *life) close() error {
	for _, stop := range slices.Backward(l.stops) {
		stop()
	}
	return l.storage.close()
}

func (l *life) register(ctx context.Context) {
	for range (retry.Policy{First: time.Second, Max: 2 * time.Second}).Attempts(ctx) {
		err := enrol.Register(ctx, l.db, l.identity.Store, l.cfg.Advertise)
		if err == nil {
			close(l.registered)
			return
		}
		if ctx.Err() == nil {
			l.log.Warn("cannot record this node's address", "error", err)
		}
	}
}

func (l *life) ready() error {
	select {
	case <-l.registered:
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "the node has not reached a majority since it started")
	}
	if member.Draining(l.members.Policy(), l.ownRecord()) {
		return api.Errorf(api.Code_UNAVAILABLE, "the node is draining")
	}
	if !l.liveness.ClockOK() {
		return api.Errorf(api.Code_UNAVAILABLE, "the node's clock is too far from the others'")
	}
	return nil
}

func (l *life) ownRecord() *wire.Member { return l.members.Node(wire.NodeOf(l.identity.Store)) }

// otherAddresses returns those that are the cluster's, though no member may have them.
func (l *life) otherAddresses() []string {
	addresses := slices.Clone(l.cfg.Join)
	for _, m := range l.members.Everyone() {
		if l.members.Removed(m.Store) {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}
