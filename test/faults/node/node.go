// Package node runs a Waybill node whose clock and disk follow a file of Conditions, and whose
// connections say who made them. It is the real server with three of its inputs wrapped, so the
// release binary needs no switch for tests.
package node

import (
	"context"
	"encoding/json"
	"flag"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/test/faults/proxy"
)

// Conditions are what is wrong with a node's machine.
type Conditions struct {
	// Skew and Jump are both added to the wall clock.
	Skew, Jump time.Duration
	// SyncDelay is added to each sync, and Stalled holds all writes and syncs.
	SyncDelay time.Duration
	Stalled   bool
	// NearlyFull reports the disk as 97% used, and Full also fails whatever needs space.
	NearlyFull, Full bool
	// Small reports a disk with 2 MiB left before it refuses writes.
	Small bool
	// Capacity, unless zero, reports a disk that refuses writes once the store's tables take so many bytes.
	Capacity uint64
	// Cores, unless zero, is how many the node may use from now on.
	Cores int
	// Broken fails every sync.
	Broken bool
	// TablesBroken fails the syncs of tables alone, and TablesStalled holds them.
	TablesBroken, TablesStalled bool
	// NoFiles fails whatever needs a new file descriptor.
	NoFiles bool
	// BadRead flips a bit in the next read of a table whenever it changes, unless to zero.
	BadRead uint64
	// BadSectors fails the reads of the files whose names end so, until the store is set aside.
	BadSectors string
	// WritesBroken fails every write.
	WritesBroken bool
}

// Save replaces the file of conditions. A running node follows within milliseconds.
func (c Conditions) Save(path string) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

const pollEvery = 5 * time.Millisecond

type machine struct {
	atomic.Pointer[Conditions]
	path, store string
	// spoilt is the last BadRead that has happened.
	spoilt atomic.Uint64
	// mended says that the store which had the present BadSectors was set aside.
	mended atomic.Bool
}

func (m *machine) reload() error {
	text, err := os.ReadFile(m.path)
	if err != nil {
		return err
	}
	c := new(Conditions)
	if err := json.Unmarshal(text, c); err != nil {
		return err
	}
	if c.Cores > 0 {
		runtime.GOMAXPROCS(c.Cores)
	}
	m.Store(c)
	if c.BadSectors == "" {
		m.mended.Store(false)
	}
	return nil
}

func (m *machine) wall() time.Time {
	c := m.Load()
	return time.Now().Round(0).Add(c.Skew + c.Jump)
}

// Run runs a node until it stops or gets SIGTERM. Its flags are those of `waybill start`, and a few more.
func Run(args []string) (err error) {
	m := new(machine)
	cfg := server.Config{FS: disk{vfs.Default, m}, Wall: m.wall, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	flags := flag.NewFlagSet("node", flag.ContinueOnError)
	flags.StringVar(&cfg.Dir, "store", "", "the store directory")
	flags.StringVar(&cfg.Advertise, "advertise", "", "the address at which others reach the node")
	flags.StringVar(&cfg.Zone, "zone", "", "the failure zone")
	flags.StringVar(&m.path, "conditions", "", "the file of conditions")
	flags.BoolVar(&cfg.Insecure, "insecure", false, "listen beyond loopback")
	listen, http, join := flags.String("listen", "", ""), flags.String("http", "", ""), flags.String("join", "", "")
	party := flags.Int("party", -1, "the node's index, if there are proxies")
	small := flags.Bool("small", false, "use small buffers, logs and pages")
	pageBytes := flags.Int("page-bytes", 1<<10, "with --small, the size of a read's pages")
	if err := flags.Parse(args); err != nil {
		return err
	}
	m.store = cfg.Dir
	if cfg.Join = strings.Split(*join, ","); *party >= 0 {
		cfg.Dial = proxy.Dialer(proxy.Party(*party))
	}
	if *small {
		// Flushes, log cuts, snapshots and paged reads then happen all the time.
		cfg.Limits = server.Limits{
			CacheBytes: 16 << 20, MemTableBytes: 2 << 20, SegmentBytes: 512 << 10, LogKeepBytes: 1 << 20,
			LogCacheBytes: 256 << 10, PageBytes: *pageBytes, PageScanned: 2000,
		}
	}
	// Links are joined early, and those replaced go once no call that opened them can be running.
	cfg.Limits.Backup.MaxLinks, cfg.Limits.Backup.KeepJoined = 20, time.Minute
	if err := m.reload(); err != nil {
		return err
	}
	m.spoilt.Store(m.Load().BadRead)
	if cfg.Listener, err = net.Listen("tcp", *listen); err != nil {
		return err
	}
	if cfg.HTTP, err = net.Listen("tcp", *http); err != nil {
		return err
	}
	return m.serve(cfg)
}

func (m *machine) serve(cfg server.Config) error {
	debug.SetGCPercent(400)
	go func() {
		for range time.Tick(pollEvery) {
			_ = m.reload() // the last conditions stand
		}
	}()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	node, err := server.Start(cfg)
	if err != nil {
		return err
	}
	select {
	case <-node.Done():
	case <-ctx.Done():
		node.Drain(context.Background())
	}
	return node.Close()
}
