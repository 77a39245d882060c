package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// The cluster of `bench slow` has these for each node, so that its size changes nothing else.
const (
	slowRanges, slowShipments = 100, 5000
	slowRate, slowMoves       = 500, 4
)

// phase is what happens to the nodes during one timed run.
type phase struct {
	name string
	// worst is the share of its time that the last node is frozen, and others that of the rest. A freeze lasts from least to most.
	worst, others float64
	least, most   time.Duration
	kill, pause   bool
}

func parsePhase(text string) (phase, error) {
	p := phase{name: text, least: 20 * time.Millisecond, most: 300 * time.Millisecond}
	for word := range strings.SplitSeq(text, "+") {
		switch lengths, isFreeze := strings.CutPrefix(word, "freeze="); {
		case word == "calm":
		case word == "one":
			p.worst = 0.33
		case word == "noisy":
			p.worst, p.others = 0.33, 0.08
		case word == "kill":
			p.kill = true
		case word == "pause":
			p.pause = true
		case isFreeze:
			least, most, _ := strings.Cut(lengths, "-")
			p.least, _ = time.ParseDuration(least) // What is no duration is zero, and is refused.
			p.most, _ = time.ParseDuration(most)
			if p.least <= 0 || p.most < p.least {
				return p, fmt.Errorf("write the shortest and longest freeze like freeze=2ms-40ms, not %q", word)
			}
		default:
			return p, fmt.Errorf("a phase has the words calm, one, noisy, kill, pause and freeze=, and not %q", word)
		}
	}
	return p, nil
}

// plan returns the absences of one node among several.
func (p phase) plan(random *rand.Rand, node, nodes int, duration time.Duration) []absence {
	share := p.others
	if node == nodes-1 {
		share = p.worst
	}
	plan := freezes(random, share, p.least, p.most, duration)
	if p.kill && node == 1 {
		plan = with(plan, absence{from: duration / 4, until: duration/4 + 4*time.Second, killed: true})
	}
	if p.pause && node == 2 {
		plan = with(plan, absence{from: duration * 3 / 5, until: duration*3/5 + 8*time.Second})
	}
	return plan
}

func (b *bench) slowCommand() *cobra.Command {
	var nodes int
	var settings map[string]string
	cmd := &cobra.Command{
		Use:   "slow PHASE...",
		Short: "The ledger mix on many nodes, while some are slow or dead. No second is left out",
		Long: `Each phase is one timed run on the same cluster. It is some of these words, joined by +:

  calm              nothing happens
  one               the last node is frozen for a third of its time
  noisy             so it is, and every other for 8% of its time
  freeze=2ms-40ms   the length of those freezes, instead of 20 to 300 ms
  kill              node 2 is killed a quarter of the way in, and started 4 s later
  pause             node 3 is frozen for 8 s, from three fifths of the way`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			phases := make([]phase, len(args))
			for i, text := range args {
				if phases[i], err = parsePhase(text); err != nil {
					return err
				}
			}
			if nodes < 3 || b.duration < 20*time.Second {
				return errors.New("this needs at least 3 --nodes, and a --duration of 20s")
			}
			b.Nodes, b.Zones, b.rows = nodes, 3, slowShipments*nodes
			return b.slow(cmd.Context(), settings, phases)
		},
	}
	cmd.Flags().IntVar(&nodes, "nodes", 12, "how many nodes, in three zones")
	cmd.Flags().StringToStringVar(&settings, "set", nil, "the cluster's settings, as `name=value`")
	return cmd
}

func (b *bench) slow(ctx context.Context, settings map[string]string, phases []phase) error {
	// The nodes inherit this. Each would otherwise take all of the shared cores for its own.
	if err := os.Setenv("GOMAXPROCS", "2"); err != nil {
		return err
	}
	w, l, err := b.startLoaded(ctx, false, ledger.Config{Mix: mix("ledger"), Ranges: slowRanges * b.Nodes})
	if err != nil {
		return err
	}
	defer w.Close()
	for name, value := range settings {
		if _, err := w.DB.SetSetting(ctx, name, value); err != nil {
			return err
		}
	}
	var rows []string
	for _, p := range phases {
		awaitEvenLeases(ctx, w.DB)
		row, err := b.runPhase(ctx, w, l, p)
		if err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
		log.Print(row)
		rows = append(rows, row)
	}
	if err := audit(ctx, l); err != nil {
		return err
	}
	fmt.Printf("%s\n%s\n", slowHeading, strings.Join(rows, "\n"))
	return nil
}

// awaitEvenLeases gives up after a while, since a node that has failed may stay on probation for longer.
func awaitEvenLeases(ctx context.Context, db *waybill.DB) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for pace.Sleep(ctx, time.Second) {
		nodes, err := db.Nodes(ctx)
		if err == nil && !slices.ContainsFunc(nodes, func(n waybill.Node) bool { return n.Leases < slowRanges*3/5 }) {
			return
		}
	}
}

// Latencies are in milliseconds, the nodes' and the client's CPU in microseconds a request, and stolen in cores.
const slowHeading = "phase                   read-p50   p99 p99.9   max txn-p50   p99 p99.9   max misses  nodes client stolen"

func (b *bench) runPhase(ctx context.Context, w *system.Waybill, l *ledger.Ledger, p phase) (string, error) {
	before, err := readUsage(w)
	if err != nil {
		return "", err
	}
	rate := float64(slowRate * b.Nodes)
	if len(b.rates) > 0 {
		rate = b.rates[0]
	}
	traffic, zero, killedCPU := l.Start(ctx, rate), time.Now(), make([]float64, b.Nodes)
	group, faults := errgroup.WithContext(ctx)
	for i, node := range w.Cluster.Nodes {
		plan := p.plan(rand.New(rand.NewPCG(b.seed, uint64(i))), i, b.Nodes, b.duration)
		group.Go(func() (err error) {
			killedCPU[i], err = play(faults, node, plan, zero)
			return err
		})
	}
	group.Go(func() error {
		moveLeases(faults, w.DB, l.SplitKeys(), slowMoves*b.Nodes, b.duration)
		return nil
	})
	err = group.Wait()
	t := traffic.Stop().Whole()
	after, unread := readUsage(w)
	nodesCPU := after.CPUSeconds - before.CPUSeconds
	for _, used := range killedCPU {
		nodesCPU += used
	}
	perRequest := 1e6 / float64(t.Requests)
	return fmt.Sprintf("%-26s %5.1f %5.1f %5.1f %5.0f %7.1f %5.1f %5.0f %5.0f %6d %6.0f %6.0f %6.2f", p.name,
		ms(t.Read(50)), ms(t.Read(99)), ms(t.Read(99.9)), ms(t.Read(100)), ms(t.Txn(50)), ms(t.Txn(99)), ms(t.Txn(99.9)), ms(t.Txn(100)),
		t.Misses, nodesCPU*perRequest, (after.client-before.client)*perRequest, (after.stolen-before.stolen)/time.Since(zero).Seconds(),
	), errors.Join(err, unread)
}

// moveLeases moves those of random ranges for a time. A move that meets a fault may fail.
func moveLeases(ctx context.Context, db *waybill.DB, bounds [][]byte, perSecond int, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var moves sync.WaitGroup
	pace.Every(ctx, time.Second/time.Duration(perSecond), func() {
		moves.Go(func() { _ = db.MoveLease(ctx, bounds[rand.IntN(len(bounds)-1)]) })
	})
	moves.Wait()
}

func cpuSeconds(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}
