package slips

import (
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// patience is far more than a whole run needs on a slow machine.
const patience = 5 * time.Minute

// run is one cluster under load, and its operator.
type run struct {
	*dev.Cluster
	*load
	t           *testing.T
	ctx         context.Context
	dice        *rand.Rand
	binary, dir string
	port        int
	db          *waybill.DB
	// lost are two nodes that the scene may lose, and survivors the others.
	lost, survivors []*dev.Node
	choice          string
	// renamed says that the last plan makes a new cluster, which the load has yet to follow.
	renamed bool
}

func startRun(t *testing.T, binary string, port, seed, zones, spare int) *run {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	r := &run{t: t, ctx: ctx, dice: rand.New(rand.NewPCG(uint64(seed), 0)), binary: binary, port: port, load: &load{}}
	if zones == 0 {
		r.found(dev.Config{Nodes: 4 + spare + r.dice.IntN(2)})
	} else {
		r.found(dev.Config{Nodes: 2 * zones, Zones: zones})
	}
	r.choice = choices[r.dice.IntN(2)]
	for _, prefix := range prefixes {
		require.NoError(t, r.db.Split(ctx, []byte{byte(prefix)}))
	}
	r.await("status")
	r.chooseLost()
	r.begin(t, r.db)
	r.awaitWrites()
	return r
}

func (r *run) found(cfg dev.Config) {
	r.dir = r.t.TempDir()
	cfg.Binary, cfg.Dir, cfg.Port, cfg.Cache = r.binary, r.dir, r.port, "8MiB"
	cluster, err := dev.Start(r.ctx, cfg)
	require.NoError(r.t, err)
	r.t.Cleanup(cluster.Close)
	r.Cluster = cluster
	r.connect()
}

func (r *run) connect() {
	db, err := r.Open(r.ctx)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { db.Close() })
	r.db = db
}

// secondSite returns another, empty cluster, with no load.
func (r *run) secondSite() *run {
	site := &run{t: r.t, ctx: r.ctx, dice: r.dice, binary: r.binary, port: r.port + 50*min(r.port, 1)}
	site.found(dev.Config{Nodes: 1 + 2*r.dice.IntN(2)})
	return site
}

// chooseLost takes two nodes that share a range, so that their loss matters.
func (r *run) chooseLost() {
	var ranges []waybill.Range
	for found, err := range r.db.Ranges(r.ctx, waybill.Span{}) {
		require.NoError(r.t, err)
		ranges = append(ranges, found)
	}
	replicas := ranges[r.dice.IntN(len(ranges))].Replicas
	r.dice.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	for _, i := range r.dice.Perm(len(r.Nodes)) {
		if n := r.Nodes[i]; slices.Contains(replicas[:2], n.ID) {
			r.lost = append(r.lost, n)
		} else {
			r.survivors = append(r.survivors, n)
		}
	}
}

func (r *run) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.ctx, r.binary, args...)
	cmd.Env = []string{"AWS_EC2_METADATA_DISABLED=true", "WAYBILL_ENDPOINTS=" + strings.Join(r.Endpoints(), ",")}
	return cmd
}

// try returns what a command printed, and whether it succeeded.
func (r *run) try(args ...string) (printed string, ok bool) {
	r.t.Helper()
	output, err := r.command(args...).CombinedOutput()
	r.t.Logf("waybill %s: %v\n%s", strings.Join(args, " "), err, output)
	return string(output), err == nil
}

// must returns what a command that has to succeed wrote to its standard output.
func (r *run) must(args ...string) []byte {
	r.t.Helper()
	var complaint strings.Builder
	cmd := r.command(args...)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	require.NoError(r.t, err, "waybill %s: %s", args, &complaint)
	return output
}

// fails requires a command to say that it has applied nothing.
func (r *run) fails(args ...string) {
	r.t.Helper()
	cmd := r.command(args...)
	output, _ := cmd.CombinedOutput()
	require.Contains(r.t, []int{1, 2}, cmd.ProcessState.ExitCode(), "waybill %q: %s", args, output)
}

// interrupt ends a command at some moment, as Ctrl-C or a lost terminal would.
func (r *run) interrupt(args ...string) {
	cmd := r.command(args...)
	require.NoError(r.t, cmd.Start())
	r.pauseUpTo(200 * time.Millisecond)
	_ = cmd.Process.Signal([]os.Signal{os.Interrupt, os.Kill}[r.dice.IntN(2)]) // It may have ended.
	_ = cmd.Wait()
}

func (r *run) awaitJobs() {
	jobs, err := r.db.Jobs(r.ctx)
	require.NoError(r.t, err)
	for _, job := range jobs {
		_, _ = r.db.WaitJob(r.ctx, job.ID, nil) // It may have been cancelled.
	}
}

func (r *run) refused(args ...string) {
	r.t.Helper()
	printed, _ := r.try(args...)
	require.Contains(r.t, printed, "waybill: refused: ")
}

func (r *run) until(what string, condition func() bool) {
	r.t.Helper()
	for !condition() {
		require.NoError(r.t, r.ctx.Err(), "waiting until %s; crashed: %v", what, r.Crashed())
		time.Sleep(250 * time.Millisecond)
	}
}

// await repeats a command until it succeeds.
func (r *run) await(args ...string) {
	r.t.Helper()
	r.until("the command succeeds", func() bool {
		_, ok := r.try(args...)
		return ok
	})
}

// awaitStatus waits until a node's status says something.
func (r *run) awaitStatus(n *dev.Node, text string) {
	r.t.Helper()
	r.until("the status has "+text, func() bool {
		printed, _ := r.try("status", "--endpoints", n.Address, "--timeout", "8s")
		return strings.Contains(printed, text)
	})
}

func (r *run) awaitWrites() {
	r.t.Helper()
	enough := len(r.acknowledged()) + 20
	r.until("writes succeed", func() bool { return len(r.acknowledged()) >= enough })
}

func (r *run) start(nodes ...*dev.Node) {
	for _, n := range nodes {
		require.NoError(r.t, n.Start())
	}
}

// stop ends nodes that may be running, either all cleanly or all at once.
func (r *run) stop(nodes ...*dev.Node) {
	cleanly := r.dice.IntN(2) == 0
	var stopping sync.WaitGroup
	for _, n := range nodes {
		if cleanly {
			stopping.Go(func() { n.Stop(patience) })
		} else {
			n.Kill()
		}
	}
	stopping.Wait()
}

func (r *run) pauseUpTo(limit time.Duration) { time.Sleep(time.Duration(r.dice.Int64N(int64(limit)))) }
