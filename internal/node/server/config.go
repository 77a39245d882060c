package server

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/cluster/transport"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// DefaultCacheBytes lets several nodes share a laptop.
const DefaultCacheBytes = 256 << 20

// Config describes a node. Only Dir and Listener are required.
type Config struct {
	// FS is the disk, by default the operating system's.
	FS  vfs.FS
	Dir string
	// Listener takes clients and other nodes, and HTTP the monitoring pages and the JSON API. The
	// node closes both, even if it fails to start. HTTP is off so that no port is opened unasked; turn it on for the console,
	// metrics or clients in other languages. What that gains was not measured. See journal/decisions/console.md.
	Listener, HTTP net.Listener
	// Advertise is where others reach Listener, by default its own address.
	Advertise string
	// Join names nodes through which to find the cluster. It may include this one. A name stands for all its addresses.
	Join []string
	// LocalStores, if set, is a directory in which the nodes on loopback note where their stores are, so that none founds a second cluster (U5).
	LocalStores string
	// Zone spreads each range's replicas over zones, so that the loss of one costs no majority: in journal/measurements/fleet-traffic.md,
	// ranges served again within 5 s after a zone was cut off. It is unset because a node cannot know its zone. Set it wherever
	// nodes can fail together.
	Zone string
	// Cluster, if not zero, is the only cluster that the node may be part of, so a wrong address cannot lead it into another.
	// That gain was not measured. It is unset because the ID exists only after init. Set it from then on. See journal/decisions/cluster-identity.md.
	Cluster uint64
	// Certs, if set, turns on TLS and roles on both listeners, for about 3% of the CPU (docs/tasks/secure.md). It is off
	// because certificates must be made first. Turn it on for any node that listens beyond loopback. See journal/decisions/frames.md.
	Certs *auth.Certs
	// Insecure allows listeners beyond loopback without them, which saves that CPU and the certificates. It is off because
	// whoever reaches the node may then do anything. Turn it on only in a network that is closed to others. See journal/decisions/command-line.md.
	Insecure bool

	// Dial, Lookup, Wall and Blobs default to TCP, the system's resolver and clock, and S3.
	Dial   rpc.Dialer
	Lookup rpc.Lookup
	Wall   func() time.Time
	Blobs  blob.Opener
	// Stolen sums the time that the machine's host has kept from each core. By default that is none.
	Stolen func() time.Duration
	// Cores is what placement weighs the node by, by default those that the process may use.
	Cores func() int
	// BackupKeys defaults to the file that the environment names.
	BackupKeys archive.Keys
	// Protocol defaults to the versions that this program speaks.
	Protocol protocol.Versions
	// Fatal is told of a failed write to the store or, with REFUSED, of data that only a newer release
	// understands. It must stop the node. The default panics.
	Fatal  func(error)
	Logger *slog.Logger
	Limits Limits

	lastAddresses *rpc.LastAddresses
}

// Limits sizes the node's parts. A zero field takes the default of the part that it goes to.
type Limits struct {
	// CacheBytes, MemTableBytes and BulkBytes go to the engine.
	CacheBytes, MemTableBytes int64
	BulkBytes                 int
	// SharedMemory does too.
	SharedMemory bool
	// So do DiskDelay and DiskReads, which slow its reads down. They gain nothing, and are only for benchmarks. See journal/decisions/cold-reads.md.
	DiskDelay time.Duration
	DiskReads int
	// SegmentBytes, LogKeepBytes, ShelfBytes and LogCacheBytes go to the Raft log.
	SegmentBytes, LogKeepBytes, ShelfBytes, LogCacheBytes int64
	// PageBytes and PageScanned bound the work of one scan, export or clear.
	PageBytes, PageScanned int
	// SplitBytes and DeadAfter replace the defaults of the settings range_size and dead_after.
	SplitBytes uint64
	DeadAfter  time.Duration
	// SteadyTime, if set, is when a jump of the clocks counts as time that has passed, so that tests can skip days.
	// OutcomeTime goes to the store.
	SteadyTime, OutcomeTime time.Duration
	// WayBack is how long all members must have had a newer protocol version before the cluster takes it by itself, by default a day.
	WayBack time.Duration
	// NoLevelling keeps the node from levelling or shedding replicas and leases, so that they stay where a test has put them.
	// It is off because stores would drift apart, and is only for such tests. See journal/bugs/test-changes.md.
	NoLevelling bool
	// ThreeVoters leaves the cluster's own ranges with three voters unless five are asked for, as among three zones. It is off because
	// two nodes can then stop them, and is only for tests that need three without zones. See journal/decisions/five-voters.md.
	ThreeVoters bool
	// NoPermits replaces the default of the setting quick_failover with off. It is for the tests that place leases, where they run on real time.
	NoPermits bool
	// DirectPeers goes to the router.
	DirectPeers int
	// Admission is the calls and bytes of all work that the node holds at once.
	Admission admission.Cost
	// HeapBytes is the limit of the heap, of which imports take a share, and PieceBytes that of each of their buffers.
	HeapBytes, PieceBytes int64

	Transport transport.Limits
	Jobs      job.Limits
	Ingest    ingest.Limits
	Sort      extsort.Limits
	Backup    backup.Limits
	Restore   restore.Limits
}

func (l Limits) settings() policy.Values {
	v := policy.Defaults()
	v.RangeSize, v.DeadAfter = cmp.Or(l.SplitBytes, v.RangeSize), cmp.Or(l.DeadAfter, v.DeadAfter)
	v.RepairRate = cmp.Or(uint64(l.Transport.SnapshotBytesPerSecond), v.RepairRate)
	v.QuickFailover = v.QuickFailover && !l.NoPermits
	return v
}

func (c *Config) setDefaults() {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Advertise == "" {
		c.Advertise = c.Listener.Addr().String()
	}
	c.Protocol, c.lastAddresses = c.Protocol.OrOwn(), &rpc.LastAddresses{}
	if c.Wall == nil {
		c.Wall = time.Now
	}
	if c.Blobs == nil {
		c.Blobs = blob.OpenWith(c.Certs)
	}
	if c.BackupKeys == nil {
		c.BackupKeys = archive.KeyFile
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Limits.CacheBytes == 0 {
		c.Limits.CacheBytes = DefaultCacheBytes
	}
}

func (c *Config) check() error {
	for _, l := range []net.Listener{c.Listener, c.HTTP} {
		if l == nil || c.Insecure || c.Certs != nil {
			continue
		}
		if address, ok := l.Addr().(*net.TCPAddr); ok && !address.IP.IsLoopback() {
			return api.Errorf(api.Code_REFUSED, "%s is not a loopback address, and whoever reaches it could read and "+
				"change all data: pass --certs-dir, listen on 127.0.0.1, or pass --insecure on a network that you trust", address)
		}
	}
	if host, _, err := net.SplitHostPort(c.Advertise); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return api.Errorf(api.Code_INVALID, "other nodes cannot connect to %s: pass --advertise HOST:PORT", c.Advertise)
	}
	return nil
}

// rpcOptions says how to connect to other nodes.
func (c *Config) rpcOptions() rpc.Options {
	options := rpc.Options{Dial: c.Dial, Lookup: c.Lookup, Last: c.lastAddresses, Protocol: c.Protocol}
	if c.Certs != nil {
		options.TLS = c.Certs.Client()
	}
	return options
}

func (c *Config) listenerTLS() *tls.Config {
	if c.Certs == nil {
		return nil
	}
	return c.Certs.Server()
}

func (c *Config) dial(address string) (*grpc.ClientConn, error) {
	return rpc.Dial(address, c.rpcOptions())
}
