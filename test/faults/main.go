// Faults checks Waybill's promises on real processes, under load and seeded faults.
//
//	go run ./test/faults --seed 1 --duration 1h
//
// It works in rounds. Each runs a recorded workload on keys of its own while faults come and go, heals
// everything, requires progress, and checks the record. See test/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/tallowmere/waybill/internal/programs/cli"
	"github.com/tallowmere/waybill/test/faults/node"
)

// options describe a run.
type options struct {
	seed              uint64
	duration, round   time.Duration
	nodes, clients    int
	pause             time.Duration
	binary, dir, only string
	port              int
	// apart runs one fault at a time, and times the recovery from each.
	apart bool
	// failoverLimit is how soon a lost holder's ranges must serve again. Zero only measures.
	failoverLimit time.Duration
	// endpoints, http and backupURL name a cluster whose faults come from outside.
	endpoints, http, backupURL string
	badClocks                  bool
	// These add to the load.
	wide, harsh           bool
	flood, moves, handles int
	continuous            bool
	keep                  time.Duration
	fullSize              bool
	// zones, unless zero, is how many the nodes are dealt out to.
	zones int
	// drill names one to run in place of the rounds. The rest describes its traffic.
	drill             string
	ranges, shipments int
	rate, probes      float64
}

func main() {
	runAsChild()
	var o options
	flag.Uint64Var(&o.seed, "seed", 1, "picks the faults and the calls")
	flag.DurationVar(&o.duration, "duration", 5*time.Minute, "how long faults and load go on, not counting the checks")
	flag.DurationVar(&o.round, "round", 2*time.Minute, "the longest time between checks")
	flag.IntVar(&o.nodes, "nodes", 5, "how many nodes to start, from 3 up")
	flag.IntVar(&o.clients, "clients", 32, "how many clients call at once")
	flag.DurationVar(&o.pause, "pause", 3*time.Millisecond, "the mean gap between one client's calls")
	flag.StringVar(&o.binary, "binary", "", "run this waybill program, and leave out the faults that need the test node")
	flag.StringVar(&o.dir, "dir", "", "a new directory for stores, logs and evidence (default temporary, kept after a failure)")
	flag.StringVar(&o.only, "only", "", "use only these faults, as `A,B`")
	flag.BoolVar(&o.apart, "apart", false, "run one fault at a time, and require the old rate within 5 s of each one's end")
	flag.IntVar(&o.port, "port", 0, "use ports from this one up (default free ones)")
	flag.DurationVar(&o.failoverLimit, "failover-limit", 3*time.Second, "fail if a lost holder's ranges take longer to serve; 0 only measures")
	flag.StringVar(&o.endpoints, "endpoints", "", "check this running cluster in one round, and cause no faults: they must end with --duration")
	flag.StringVar(&o.backupURL, "backup-url", "", "with --endpoints, an s3:// URL to put backups under")
	flag.StringVar(&o.http, "http", "", "with --endpoints and --wide, some nodes' HTTP addresses, as `A,B`")
	flag.BoolVar(&o.badClocks, "bad-clocks", false, "with --endpoints, excuse what is promised only for good clocks")
	flag.BoolVar(&o.wide, "wide", false, "add the rest of the public interface to the load")
	flag.BoolVar(&o.harsh, "harsh", false, "add more faults of disks, and send the calls of every second handle through a relay")
	flag.IntVar(&o.flood, "flood", 0, "with --wide, have this many callers come at once about every minute")
	flag.IntVar(&o.moves, "moves", 0, "ask for this many more lease moves a second")
	flag.IntVar(&o.handles, "handles", 4, "how many connections to the cluster the clients share, from 4 up")
	flag.BoolVar(&o.continuous, "continuous", false, "back up on a schedule, and so often that links are joined")
	flag.DurationVar(&o.keep, "keep", 0, "with --continuous, have the schedule expire older times")
	flag.BoolVar(&o.fullSize, "full-size", false, "give every node a release's buffers, logs and pages, in place of small ones on every second")
	flag.IntVar(&o.zones, "zones", 0, "deal the nodes out to this many zones, with a round trip of 1.5 ms between them")
	flag.StringVar(&o.drill, "drill", "", "cause only this harm, for --duration and under the ledger's traffic, and report latencies")
	flag.IntVar(&o.ranges, "ranges", 900, "with --drill, how many ranges the ledger has")
	flag.IntVar(&o.shipments, "shipments", 30_000, "with --drill, how many shipments the ledger has, if that is over four a range")
	flag.Float64Var(&o.rate, "rate", 1000, "with --drill, the ledger's requests a second")
	flag.Float64Var(&o.probes, "probes", 20, "with --drill, how many writes a second go to random ranges, from 1 up")
	flag.Parse()
	if flag.NArg() > 0 || o.nodes < 3 || o.nodes > 30 || o.duration <= 0 || o.round <= 0 || o.probes < 1 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	_, err := run(ctx, o, os.Stdout)
	stop()
	exit(err)
}

// runAsChild does not return if this program was started by itself, as a test node or as waybill.
func runAsChild() {
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	if len(os.Args) < 2 {
		return
	}
	switch os.Args[1] {
	case "node":
		exit(node.Run(os.Args[2:]))
	case "blob":
		os.Exit(cli.Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
}

func exit(err error) {
	if err == nil {
		os.Exit(0)
	}
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	fmt.Fprintln(os.Stderr, "FAIL:", strings.TrimSpace(err.Error()))
	os.Exit(1)
}
