// Package waybill is the Go client of Waybill, a replicated, transactional key-value store that
// keeps every version and restores any moment exactly.
//
// [Open] connects to a cluster. A [DB] learns where each range is served and goes straight there,
// and calls from all goroutines share its connections, so a program needs only one.
//
// # Transactions
//
// [DB.Update] runs a function in a serializable transaction, again after a conflict. [DB.View] does
// so for one that only reads, [DB.Begin] leaves retries to the caller, and [DB.Exec] sends conditions
// and writes in one round trip.
//
// # Reads
//
// A read sees every commit that was acknowledged before it began. [DB.AsOf] reads the past, and such
// a read never changes its answer. A transaction, snapshot or scan fails with [ErrConflict] once all nodes
// have been down since its first read: see [Stamp].
//
// # Failures
//
// Calls ride out lease moves, failovers and lost replies until their context ends, so give it a
// deadline. A write that fails applied nothing, unless the error is [ErrOutcomeUnknown]; then
// [TxnIDOf] and [DB.TxnStatus] tell what became of it.
//
// The package keeps none of the slices passed to it, and those that it returns are the caller's.
//
// # Traces
//
// A read or a transaction whose context has an OpenTelemetry span that records gets a span of its own, with the
// nodes' times. A transaction from [DB.Begin] gets none.
package waybill

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/control"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// DB is a connection to a cluster. It is safe for concurrent use.
type DB struct {
	kv        *kv.DB
	router    *route.Router
	control   control.Client
	followers feed.Pool
	given     givenTimes
	// named says that the caller has named the cluster.
	named bool
}

// Option changes how [Open] connects.
type Option func(*options)

type options struct {
	rpc         rpc.Options
	pageTimeout time.Duration
	assumeNew   bool
}

// WithCluster names the cluster that the caller expects, by the ID that [DB.Cluster] and "waybill status"
// give. Endpoints of any other are passed over, and if all are, [Open] fails with [ErrRefused].
// It is off because a new user has no ID yet. Use it wherever an address may pass to another cluster, or goes through
// a tunnel. Its gain was not measured. See journal/decisions/cluster-identity.md.
func WithCluster(id string) Option { return func(o *options) { o.rpc.Cluster = id } }

// WithDialer makes every connection through dial instead of TCP.
func WithDialer(dial func(ctx context.Context, addr string) (net.Conn, error)) Option {
	return func(o *options) { o.rpc.Dial = dial }
}

// WithTLS protects every connection with TLS, and gives the caller its certificate's role. It is off because it needs
// certificates. Use it whenever the nodes have them. Its cost is in docs/tasks/secure.md. See journal/decisions/frames.md.
func WithTLS(config *tls.Config) Option { return func(o *options) { o.rpc.TLS = config } }

// LoadCerts returns the settings for [WithTLS] from a directory made by "waybill cert create". The files
// are read again for each new connection, so they can be replaced while the program runs.
func LoadCerts(dir string) (*tls.Config, error) {
	certs, err := auth.Load(dir, auth.ClientName)
	if err != nil {
		return nil, err
	}
	return certs.Client(), nil
}

// WithPageTimeout bounds each step of a scan, history, fingerprint or revert outside a transaction.
// Unlike a deadline, it ends one that is stuck and spares one that is merely long.
func WithPageTimeout(d time.Duration) Option { return func(o *options) { o.pageTimeout = d } }

// Open connects to the cluster that has nodes at the endpoints, each HOST:PORT. One that answers is
// enough, but if they belong to different clusters, it fails with [ErrRefused] unless [WithCluster] says
// which is meant. The context bounds only the wait for them.
func Open(ctx context.Context, endpoints []string, opts ...Option) (*DB, error) {
	if len(endpoints) == 0 {
		return nil, api.Errorf(api.Code_INVALID, "no endpoint was given; name at least one node as HOST:PORT")
	}
	var o options
	for _, opt := range opts {
		opt(&o)
	}
	router, err := route.Open(ctx, endpoints, o.rpc)
	if err != nil {
		return nil, err
	}
	db := &DB{kv: kv.New(router), router: router, control: control.Client{Router: router}, named: o.rpc.Cluster != ""}
	db.kv.PageTimeout = o.pageTimeout
	return db, nil
}

// Cluster returns the cluster's ID. A DB stays with one cluster, whoever takes over its nodes' addresses.
func (db *DB) Cluster() string { return db.router.Cluster() }

// Close ends the connections, and fails the calls in progress.
func (db *DB) Close() error {
	db.router.Close()
	return nil
}

// Go runs fn on a new goroutine, once the program and the cluster have room for it. Use it in place of a go statement
// for each request. It waits while the goroutines that it has started get no turn to run, and while 16,384 have yet to return.
// Up to 65,536 more may wait for nodes that are slow or away, so that those do not hold up the requests for the others.
// Any further backlog stays where the requests come from, and calls under the context that fn is given wait their turn
// until that ends. Other calls may fail at once with [ErrOverloaded]. So do those for ranges that have had no holder for 3 s,
// once 1,024 of them wait and Go has no place left.
//
// If ctx ends first, Go returns its error and never runs fn. fn must not wait for a later call of Go, its own included.
func (db *DB) Go(ctx context.Context, fn func(ctx context.Context)) error {
	if started := db.router.StartRequest(ctx, fn); !started {
		return ctx.Err()
	}
	return nil
}

// Ago returns the cluster's time of so long ago, whatever this machine's clock says. Jumps of the cluster's clocks count for no time,
// so after one that was taken back, the time is too early. It suits a purge, and not a revert.
func (db *DB) Ago(ctx context.Context, age time.Duration) (Timestamp, error) {
	return stamped(db.router.Ago(ctx, age))
}

func stamped(t uint64, err error) (Timestamp, error) { return Timestamp(t), err }
