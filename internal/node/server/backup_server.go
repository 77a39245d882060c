package server

import (
	"context"
	"fmt"
	"hash/fnv"
	"net"
	"net/http"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/kvservice"
	"github.com/tallowmere/waybill/internal/node/server/frombackup"
)

// BackupServer answers a node's reads from a backup. To clients it is a cluster of one node.
type BackupServer struct {
	// Cluster is the ID that it goes by. It is not that of the backup's cluster, so no client of that one takes old rows for the present.
	// Servers of the same backup and present have the same.
	Cluster uint64
	// Present is the time of a read that names none, as it was at the start. It is zero if damage hides that.
	Present hlc.Timestamp

	cfg  Config
	book *account.Book
	wg   sync.WaitGroup
	stop []func()
}

// ServeBackup reads the manifests under a URL, and then serves in the background. present is as in [frombackup.Config].
// It uses what cfg says of listeners, certificates, storage, admission and logging.
func ServeBackup(ctx context.Context, cfg Config, url string, present hlc.Timestamp) (*BackupServer, error) {
	cfg.setDefaults()
	s := &BackupServer{cfg: cfg, book: newBook(&cfg)}
	backup, err := s.open(ctx, url, present)
	if err != nil {
		s.Close()
		return nil, err
	}
	name := fnv.New64a()
	fmt.Fprint(name, "backup of ", backup.Cluster, " as of ", present)
	s.Cluster = name.Sum64() | 1
	s.Present, _ = backup.Present() // Open has told of the damage.
	s.serve(frombackup.Start(backup))
	return s, nil
}

func (s *BackupServer) open(ctx context.Context, url string, present hlc.Timestamp) (_ *frombackup.Backup, err error) {
	if err := s.cfg.check(); err != nil {
		return nil, err
	}
	backup := frombackup.Config{NeverStandby: blob.SaysNeverStandby(url), Present: present, Logger: s.cfg.Logger}
	if blob.IsDirectory(url) {
		backup.Store, err = archive.OpenDirectory(url, s.cfg.BackupKeys)
	} else {
		backup.Store, err = archive.Opener(s.cfg.Blobs, s.cfg.BackupKeys)(ctx, url)
	}
	if err != nil {
		return nil, err
	}
	if s.cfg.Certs != nil {
		backup.Revoke = s.cfg.Certs.Revoke
	}
	return frombackup.Open(ctx, backup)
}

func (s *BackupServer) serve(store *frombackup.Store) {
	router := route.NewNode(route.NodeConfig{
		Cluster: clusterid.Name(s.Cluster), Self: frombackup.ID, Clock: hlc.NewClock(s.cfg.Wall), Members: onlyMember(s.cfg.Advertise),
		Run: func() run.Run { return store.Run }, RPC: s.cfg.rpcOptions(),
	})
	budget := admission.NewController(s.cfg.Limits.Admission)
	requests := kvservice.Start(kvservice.Config{Store: store, Router: router, Logger: s.cfg.Logger, Admission: budget, MayBeStandby: func() bool { return true }})
	db := kv.New(router)
	db.Indexes = store

	server := rpc.NewServer(rpc.Options{
		TLS: s.cfg.listenerTLS(), Protocol: s.cfg.Protocol, RequestBytes: requestBytes, Access: accessTo, Book: s.book, Reporter: s.noteRefusal,
	}, s.grpcOptions()...)
	requests.Register(server)
	gateway.Register(server, db, budget, gateway.Local{})
	s.stop = append(s.stop, router.Close, store.Close, requests.Close, server.Stop)
	s.wg.Go(func() { _ = server.Serve(s.cfg.Listener) }) // It ends with the listener.
	if s.cfg.HTTP != nil {
		s.serveHTTP(gateway.Handler(db, budget, gateway.Local{}))
	}
}

func (s *BackupServer) grpcOptions() []grpc.ServerOption {
	check := func(ctx context.Context, method string) error {
		if isPublic(strings.TrimPrefix(method, "/")) {
			if err := grpc.SetHeader(ctx, metadata.Pairs(clusterid.Header, clusterid.Name(s.Cluster))); err != nil {
				return err
			}
		}
		return clusterid.Check(strings.Join(metadata.ValueFromIncomingContext(ctx, clusterid.Header), ","), s.Cluster)
	}
	return []grpc.ServerOption{
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.MethodFromServerStream(stream); inService(method, wire.Feed_ServiceDesc) {
				return frombackup.ErrNoFeed
			}
			return frombackup.ErrNoOrders
		}),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := check(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handle(ctx, req)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := check(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handle(server, stream)
		}),
	}
}

func (s *BackupServer) serveHTTP(calls http.Handler) {
	mux := http.NewServeMux()
	for _, word := range []string{"live", "ready"} {
		mux.HandleFunc("GET /"+word, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, word) })
	}
	for pattern, needed := range apiRules {
		mux.Handle(pattern, allowing(needed, asClient(calls.ServeHTTP)))
	}
	named := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(clusterid.Header, clusterid.Name(s.Cluster))
		gateway.NameIDSpace(w, r)
		if !refusedAsUnexpected(w, clusterid.Check(r.Header.Get(clusterid.Header), s.Cluster)) {
			mux.ServeHTTP(w, r)
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	s.stop = append(s.stop, cancel)
	s.wg.Go(func() { s.cfg.serveHTTP(ctx, named, s.book, s.noteRefusal) })
}

func (s *BackupServer) noteRefusal(caller auth.Caller, reason error) {
	s.cfg.Logger.Info("access refused", "caller", caller.Name, "error", reason)
}

// Close stops the server, and fails the calls under way.
func (s *BackupServer) Close() {
	for _, stop := range s.stop {
		stop()
	}
	for _, listener := range []net.Listener{s.cfg.Listener, s.cfg.HTTP} {
		if listener != nil {
			listener.Close()
		}
	}
	s.wg.Wait()
}

// onlyMember is the address of a cluster's one node.
type onlyMember string

func (onlyMember) Stores() []wire.StoreID { return []wire.StoreID{frombackup.ID} }

func (m onlyMember) Address(store wire.StoreID) (string, bool) {
	return string(m), store == frombackup.ID
}

func (onlyMember) Live(wire.StoreID) bool { return true }

func (onlyMember) Slow(wire.StoreID) bool { return false }

func (onlyMember) Changed() <-chan struct{} { return nil }
