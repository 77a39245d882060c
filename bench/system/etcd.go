package system

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.uber.org/zap"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// EtcdCommand is the first argument with which this program must call [ServeEtcd].
const EtcdCommand = "etcd-member"

const (
	etcdClientPorts = 10
	etcdPeerPorts   = 20
	// etcdClients keeps one connection's reader and writer from being the limit.
	etcdClients = 4
)

// ServeEtcd is etcd's own main function. Its flags follow args[0].
func ServeEtcd(args []string) { etcdmain.Main(args) }

// Etcd is three members.
type Etcd struct {
	servers
	config Config
	store  etcdStore
}

// StartEtcd starts an empty cluster.
func (c Config) StartEtcd(ctx context.Context) (e *Etcd, err error) {
	e = &Etcd{config: c}
	if e.dir, err = os.MkdirTemp("", "bench-etcd-"); err != nil {
		return nil, err
	}
	if err := e.start(ctx); err != nil {
		e.Close()
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	return e, nil
}

func (e *Etcd) start(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var members []string
	for i := range replicas {
		members = append(members, fmt.Sprintf("member%d=%s", i, e.url(etcdPeerPorts+i)))
	}
	for i, member := range members {
		name, peer, _ := strings.Cut(member, "=")
		client := e.url(etcdClientPorts + i)
		// The garbage collector gets the room that Waybill gives its own.
		err := e.launch(name, e.config.CPUs, "env", "GOGC=400", self, EtcdCommand,
			"--name", name, "--data-dir", filepath.Join(e.dir, name), "--initial-cluster", strings.Join(members, ","),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
			"--listen-client-urls", client, "--advertise-client-urls", client,
			// With HTTP on a port of its own, gRPC has its listener to itself.
			"--listen-client-http-urls", e.url(etcdClientPorts+replicas+i),
			"--quota-backend-bytes=8589934592", "--snapshot-count=100000", "--max-txn-ops=2048", "--log-level=error")
		if err != nil {
			return err
		}
	}
	return e.await(ctx, e.connect)
}

// connect opens clients to the leader, which spares each request a hop.
func (e *Etcd) connect(ctx context.Context) error {
	for member := range replicas {
		client, err := clientv3.New(e.clientConfig(member))
		if err != nil {
			return err
		}
		status, err := client.Status(ctx, e.url(etcdClientPorts+member))
		client.Close()
		if err != nil {
			return err
		}
		for status.Leader == status.Header.MemberId && len(e.store) < etcdClients {
			if client, err = clientv3.New(e.clientConfig(member)); err != nil {
				return err
			}
			e.store = append(e.store, client)
		}
	}
	if len(e.store) == 0 {
		return errors.New("no member leads")
	}
	return nil
}

func (e *Etcd) url(offset int) string { return "http://" + e.config.address(offset) }

func (e *Etcd) clientConfig(member int) clientv3.Config {
	return clientv3.Config{Endpoints: []string{e.url(etcdClientPorts + member)}, Logger: zap.NewNop()}
}

// Save writes a snapshot, as etcdctl snapshot save does.
func (e *Etcd) Save(ctx context.Context) error {
	_, err := snapshot.NewV3(zap.NewNop()).Save(ctx, e.clientConfig(0), filepath.Join(e.dir, "snapshot"))
	return err
}

// Restore makes one member's directory from that snapshot, as etcdutl snapshot restore does. It does
// not start the member, which would then have to build its index.
func (e *Etcd) Restore() error {
	peer := e.url(etcdPeerPorts + replicas)
	return snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
		SnapshotPath: filepath.Join(e.dir, "snapshot"), OutputDataDir: filepath.Join(e.dir, "restored"),
		Name: "restored", PeerURLs: []string{peer}, InitialCluster: "restored=" + peer,
	})
}

// Store implements [System].
func (e *Etcd) Store() ledger.Store { return e.store }

// Load implements [System].
func (e *Etcd) Load(ctx context.Context, l *ledger.Ledger) error {
	_, err := l.Load(ctx)
	return err
}

// Close implements [System].
func (e *Etcd) Close() {
	for _, client := range e.store {
		client.Close()
	}
	e.stop(0)
}
