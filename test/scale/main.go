// Scale runs a large cluster of real processes on one machine, and measures how it looks after itself.
//
//	go run ./test/scale --nodes 30 --ranges 15000
//
// It runs the checked ledger workload while nodes are added, killed and decommissioned, waits for the
// counts to level, moves a hot band about, and measures an idle node and its restart. It exits 1 after
// a wrong answer or a step that fails. Timings are only reported. See test/scale/README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/waybill/internal/programs/cli"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

// options describe a run.
type options struct {
	nodes, ranges, port int
	clients             int
	rate, moves, band   float64
	duration, together  time.Duration
	dir, cache, steps   string
	stormCPUs, memory   string
	endpoints           string
	zones, handles      int
	shipments           int
	delay               time.Duration
	then                []float64
	nodeCPUs, report    string
	backupURL           string
	team                team.Config
}

// remoteSteps need no process of the run's own.
var remoteSteps = []string{"split", "level", "band", "burst", "crowd", "status", "count", "rehearse"}

func main() {
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	// The program starts itself as the nodes, the blob server and the clients.
	if len(os.Args) > 1 && slices.Contains([]string{"start", "blob", "workload"}, os.Args[1]) {
		os.Exit(cli.Main())
	}
	var o options
	flag.IntVar(&o.nodes, "nodes", 30, "how many nodes to start, from 3 up")
	flag.IntVar(&o.ranges, "ranges", 15000, "how many ranges the ledger has")
	flag.Float64Var(&o.rate, "rate", 5000, "the ledger's or the crowd's requests a second")
	flag.IntVar(&o.clients, "clients", 96, "how many new clients the crowd has")
	flag.Float64Var(&o.moves, "lease-moves", 500, "lease moves a second during the ledger and the crowd")
	flag.Float64Var(&o.band, "band-rate", 20000, "reads a second of the hot band")
	flag.DurationVar(&o.duration, "duration", time.Minute, "how long the ledger runs, at least")
	flag.DurationVar(&o.together, "together", 0, "start the crowd at a multiple of this on the wall clock, as do runs on other machines")
	flag.StringVar(&o.dir, "dir", "", "a directory for stores and logs, which is kept (default temporary)")
	flag.StringVar(&o.cache, "cache", "16MiB", "each node's --cache")
	flag.StringVar(&o.memory, "memory", "", "each node's GOMEMLIMIT, such as 400MiB, where many must share the machine's memory")
	flag.StringVar(&o.steps, "steps", "ledger,level,band,idle", "which of split, ledger, level, status, count, rehearse, loss, band, burst, crowd, storm, idle and stay to run, as `A,B`")
	flag.StringVar(&o.stormCPUs, "storm-cpus", "", "the cores that the nodes keep from the storm on, as for taskset (default all)")
	flag.StringVar(&o.endpoints, "endpoints", "", "a running cluster without TLS to use, as `HOST:PORT,...`, for the steps "+strings.Join(remoteSteps, ", "))
	flag.IntVar(&o.port, "port", 0, "use ports from this one up (default free ones)")
	flag.IntVar(&o.zones, "zones", 0, "how many zones the nodes are dealt to")
	flag.IntVar(&o.handles, "handles", 1, "how many client handles count and rehearse have; with nodes of the run's own, each is a process")
	flag.IntVar(&o.shipments, "shipments", 0, "how many the ledger has (default 4 for each range)")
	flag.DurationVar(&o.delay, "delay", 0, "what a proxy adds to every round trip")
	flag.Func("then", "another rate for count; may be repeated", func(text string) error {
		rate, err := strconv.ParseFloat(text, 64)
		o.then = append(o.then, rate)
		return err
	})
	flag.StringVar(&o.nodeCPUs, "node-cpus", "", "the nodes' cores, as for taskset (default all)")
	flag.StringVar(&o.report, "report", "", "a `FILE` that gets the results as JSON after each rate and step, and also if the run fails")
	flag.StringVar(&o.backupURL, "backup-url", "", "where rehearse backs up to, with --endpoints")
	flag.IntVar(&o.team.Index, "client", 0, "which of --machines this is, from 0")
	flag.IntVar(&o.team.Size, "machines", 1, "how many client machines run count or rehearse together, with --endpoints")
	flag.StringVar(&o.team.Address, "meet", "", "the `HOST:PORT` at which client 0 listens for the others, without TLS")
	flag.Parse()
	o.shipments = cmp.Or(o.shipments, shipmentsPerRange*o.ranges)
	if flag.NArg() > 0 || o.nodes < 3 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) (err error) {
	f := &fleet{options: o, began: time.Now(), record: &record{path: o.report, Command: os.Args[1:]}}
	defer func() { err = errors.Join(err, f.record.end(err)) }()
	if err := f.record.save(); err != nil {
		return err
	}
	steps := map[string]func(context.Context) error{
		"split": f.split, "ledger": f.ledger, "level": f.level, "band": f.hotBand, "burst": f.burst, "idle": f.idle,
		"storm": f.storm, "crowd": f.crowd, "stay": f.stay, "count": f.count, "rehearse": f.rehearse,
		"status": f.status, "loss": f.loss,
	}
	names := strings.Split(o.steps, ",")
	if i := slices.IndexFunc(names, func(name string) bool { return steps[name] == nil }); i >= 0 {
		return fmt.Errorf("there is no step %q", names[i])
	}
	if i := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(remoteSteps, name) }); i >= 0 && o.endpoints != "" {
		return fmt.Errorf("the step %q cannot run with --endpoints", names[i])
	}
	if f.dir == "" {
		dir, err := os.MkdirTemp("", "waybill-scale-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		f.dir = dir
	}
	if err := f.start(ctx); err != nil {
		return err
	}
	defer f.close()
	for _, name := range names {
		if err := steps[name](ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := f.crashed(); err != nil {
			return err
		}
	}
	return nil
}
