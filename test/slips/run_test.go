package slips

import (
	"context"
	"math/rand/v2"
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
	db          *waybill.DB
	// lost are two nodes that the scene may lose, and survivors the others.
	lost, survivors []*dev.Node
	choice          string
}

func startRun(t *testing.T, binary string, port, seed int) *run {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	r := &run{t: t, ctx: ctx, dice: rand.New(rand.NewPCG(uint64(seed), 0)), binary: binary, dir: t.TempDir()}
	var err error
	r.Cluster, err = dev.Start(ctx, dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 4 + r.dice.IntN(2), Port: port, Cache: "8MiB"})
	require.NoError(t, err)
	t.Cleanup(r.Close)
	r.db, err = r.Open(ctx)
	require.NoError(t, err)
	t.Cleanup(func() { r.db.Close() })
	r.choice = choices[r.dice.IntN(2)]
	for _, prefix := range prefixes {
		require.NoError(t, r.db.Split(ctx, []byte{byte(prefix)}))
	}
	r.await("status")
	r.chooseLost()
	r.load = startLoad(t, r.db)
	r.awaitWrites()
	return r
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
	cmd.Env = []string{"WAYBILL_ENDPOINTS=" + strings.Join(r.Endpoints(), ",")}
	return cmd
}

// try returns what a command printed, and whether it succeeded.
func (r *run) try(args ...string) (printed string, ok bool) {
	r.t.Helper()
	output, err := r.command(args...).CombinedOutput()
	r.t.Logf("waybill %s: %v\n%s", strings.Join(args, " "), err, output)
	return string(output), err == nil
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
