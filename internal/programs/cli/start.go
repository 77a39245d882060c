package cli

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/server"
)

const (
	// A flush and a compaction would hold both threads of a two-core machine, and Go takes 10 ms to notice
	// a request behind them. The kernel is quicker.
	leastThreads = 4
)

// startFlags describes one node.
type startFlags struct {
	store, listen, http, advertise, zone, cache string
	join                                        []string
	insecure                                    bool
	level                                       slog.Level
	// Only benchmarks set these.
	diskDelay time.Duration
	diskReads int
}

func startCommands(a *app) []*cobra.Command {
	f := &startFlags{}
	cmd := &cobra.Command{
		Use:   "start --store D --listen A --join A,B,C",
		Short: "Run one node",
		Long: `Run one node until it is interrupted, and then hand its leases to other nodes.
A node with an empty store waits for 'waybill init', or joins the cluster that --join leads to.
If --join names no other node, this one is a cluster of one: it admits nobody, and refuses a store that has peers.`,
		Example: "  waybill start --store ./n1 --listen 127.0.0.1:7400 --join 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context(), a) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.store, "store", "", "the directory `D` for the node's data")
	flags.StringVar(&f.listen, "listen", defaultEndpoint, "the address `A` for clients and other nodes")
	flags.StringSliceVar(&f.join, "join", nil, "a few of the cluster's nodes, as `A,B,C`; may include this one")
	flags.StringVar(&f.advertise, "advertise", "", "the address `A` at which others reach this node (default --listen)")
	flags.StringVar(&f.zone, "zone", "", "the failure zone `Z`; a range's replicas go to different zones")
	flags.StringVar(&f.http, "http", "", "the address `A` for the console, /ready, /metrics and the JSON API (default none)")
	flags.StringVar(&f.cache, "cache", "", "the `SIZE` of the data caches (default up to a quarter of the memory)")
	flags.BoolVar(&f.insecure, "insecure", false, "listen beyond loopback without TLS or authentication")
	flags.TextVar(&f.level, "log-level", slog.LevelInfo, "the least level to log: `debug|info|warn|error`")
	flags.DurationVar(&f.diskDelay, "disk-delay", 0, "for 'workload ledger', which has the same flag")
	flags.IntVar(&f.diskReads, "disk-reads", 0, "likewise")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("store"), flags.MarkHidden("disk-delay"), flags.MarkHidden("disk-reads")))
	return []*cobra.Command{cmd}
}

func (f *startFlags) run(ctx context.Context, a *app) error {
	cfg, err := f.config(a)
	if err != nil {
		return err
	}
	cfg.Limits.Admission = limitHeap(cfg.Limits.CacheBytes)
	cfg.Limits.HeapBytes, cfg.Limits.PieceBytes = debug.SetMemoryLimit(-1), pieceBytes()
	cfg.Limits.MemTableBytes, cfg.Limits.LogCacheBytes = buffersWithin(cfg.Limits.HeapBytes)
	tuning, stopTuning := context.WithCancel(ctx)
	defer stopTuning()
	cores.WatchIdle()
	if os.Getenv("GOMAXPROCS") == "" {
		if runtime.NumCPU() < leastThreads {
			runtime.GOMAXPROCS(leastThreads)
		} else {
			go cores.FollowLoad(tuning)
		}
	}
	if os.Getenv("GOGC") == "" {
		go trimWhenIdle(tuning, reserveHugeHeap())
		go paceCollector(tuning)
	}
	if cfg.Limits.PieceBytes != 0 && os.Getenv("GOMEMLIMIT") == "" {
		go yieldToHoles(tuning, cfg.Limits.HeapBytes)
	}
	node, err := server.Start(cfg)
	if err != nil {
		return err
	}
	select {
	case <-node.Done():
	case <-ctx.Done():
		cfg.Logger.Info("handing leases off before stopping")
		node.Drain(context.WithoutCancel(ctx))
	}
	return node.Close()
}

func (f *startFlags) config(a *app) (cfg server.Config, err error) {
	cache, err := cacheBytes(f.cache, memoryCap())
	if err != nil {
		return cfg, err
	}
	if f.store == "" {
		return cfg, usagef("--store names no directory")
	}
	if err := f.checkAddresses(); err != nil {
		return cfg, err
	}
	cfg = server.Config{
		Dir: f.store, Advertise: f.advertise, Join: f.join, Zone: f.zone, Insecure: f.insecure, Stolen: stolenTime,
		Logger: a.logger(f.level), Limits: server.Limits{CacheBytes: cache, SharedMemory: f.cache == "", DiskDelay: f.diskDelay, DiskReads: f.diskReads},
	}
	if cfg.Cluster, err = a.expectedCluster(); err != nil {
		return cfg, err
	}
	if cache, err := os.UserCacheDir(); err == nil {
		cfg.LocalStores = filepath.Join(cache, "waybill", "stores")
	}
	cfg.Fatal = func(err error) {
		cfg.Logger.Error(whyStopping(err), "error", err)
		os.Exit(exitFailed)
	}
	err = f.openListeners(a, &cfg)
	return cfg, err
}

// openListeners gives cfg its certificates too.
func (f *startFlags) openListeners(a *app, cfg *server.Config) (err error) {
	if a.certsDir != "" {
		if cfg.Certs, err = auth.Load(a.certsDir, auth.NodeName); err != nil {
			return err
		}
	}
	if cfg.Listener, err = listenOn("--listen", f.listen); err != nil {
		return err
	}
	if cfg.Advertise == "" {
		cfg.Advertise = defaultAdvertise(f.listen, cfg.Listener.Addr(), f.join)
	}
	if f.http != "" {
		if cfg.HTTP, err = listenOn("--http", f.http); err != nil {
			cfg.Listener.Close()
		}
	}
	return err
}

// whyStopping blames the disk only for an error that came from it.
func whyStopping(err error) string {
	_, fromDisk := errors.AsType[syscall.Errno](err)
	switch {
	case api.HasCode(err, api.Code_REFUSED):
		return "the node stops rather than apply what it does not understand; its store is intact, so start a newer release on it"
	case fromDisk:
		return "the store cannot be written, so the node stops; free space or mend the disk, and start it again"
	default:
		return "the node stops because it cannot go on safely; start it again and, if this recurs while the other nodes serve every range, " +
			"move its store away and start it with an empty store"
	}
}

func (f *startFlags) checkAddresses() error {
	addresses := []string{f.listen}
	for i := range f.join {
		f.join[i] = strings.TrimSpace(f.join[i])
	}
	for _, optional := range []string{f.advertise, f.http} {
		if optional != "" {
			addresses = append(addresses, optional)
		}
	}
	for _, address := range append(addresses, f.join...) {
		if !isHostPort(address) {
			return usagef("the address %q is not HOST:PORT", address)
		}
	}
	return nil
}

// listenOn waits a moment for an address in use, since a node that was just killed may still hold it.
func listenOn(flag, address string) (net.Listener, error) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			return listener, nil
		}
		if !errors.Is(err, syscall.EADDRINUSE) || time.Since(began) > 2*time.Second {
			return nil, api.Errorf(api.Code_REFUSED, "cannot use %s %s: %v", flag, address, err)
		}
	}
}
