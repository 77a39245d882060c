package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/neighbours"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	ledgerName, neighbourName = "127.0.0.1", "127.0.0.2"
	// Beside a neighbour, the ledger's p99s may be mostSlowdown times what they are alone.
	mostSlowdown = 1.5
	// A flood offers floodFactor times the ledger's top rate, and writes to floodRanges.
	floodFactor, floodRanges = 3, 12
	// A neighbour runs for neighbourOnset before the ledger is timed, and every node has heard of a rule after ruleDelay.
	neighbourOnset, ruleDelay = 2 * time.Second, 2 * time.Second
)

// neighbourhood is the measurement of a ledger beside each kind of neighbour.
type neighbourhood struct {
	*bench
	interfaces, kinds []string
	cpus              string
}

func (b *bench) neighboursCommands() []*cobra.Command {
	n := &neighbourhood{bench: b}
	cmd := &cobra.Command{
		Use: "neighbours", Short: "The ledger mix at half of its top rate, beside counts, scans, feeds and a flood of low priority", Args: cobra.NoArgs,
		Long: "Measures the ledger mix at half of its top rate, alone and beside each neighbour. Both use the same interface.\n" +
			"--rates may give the top rate of each of --interfaces, which is otherwise searched for.",
		RunE: func(cmd *cobra.Command, _ []string) error { return n.run(cmd.Context()) },
	}
	cmd.Flags().StringSliceVar(&n.interfaces, "interfaces", neighbours.Interfaces, "what to call through")
	cmd.Flags().StringSliceVar(&n.kinds, "beside", neighbours.Kinds, "the neighbours")
	cmd.Flags().StringVar(&n.cpus, "neighbour-cpus", "22-31", "the neighbour's `cores`; start this program on others")
	return []*cobra.Command{cmd, {
		Use: neighbours.Command, Hidden: true, Args: cobra.ExactArgs(1), PersistentPreRun: func(*cobra.Command, []string) {},
		RunE: func(cmd *cobra.Command, args []string) error { return neighbours.Serve(cmd.Context(), args[0]) },
	}}
}

// Latencies are in milliseconds, and servers in cores. The last three figures are the neighbour's, a second.
const neighboursHeading = "through beside    rate read-p99  times txn-p99  times refused servers stolen   served   failed  dropped holds"

func (n *neighbourhood) run(ctx context.Context) error {
	if len(n.rates) > 0 && len(n.rates) != len(n.interfaces) {
		return errors.New("--rates must have one for each of --interfaces")
	}
	w, l, err := n.startLoaded(ctx, false, ledger.Config{Mix: mix("ledger"), Ranges: peerRanges})
	if err != nil {
		return err
	}
	defer w.Close()
	var cuts [][]byte
	for i := range floodRanges {
		cuts = append(cuts, neighbours.FloodKey(i*neighbours.FloodKeys/floodRanges))
	}
	if err := w.DB.Split(ctx, cuts...); err != nil {
		return err
	}
	fmt.Println(neighboursHeading)
	for i := range n.interfaces {
		if err := n.through(ctx, w, l, i); err != nil {
			return fmt.Errorf("%s: %w", n.interfaces[i], err)
		}
	}
	return audit(ctx, l)
}

// through prints the rows of one interface.
func (n *neighbourhood) through(ctx context.Context, w *system.Waybill, l *ledger.Ledger, i int) error {
	target := neighbours.Target{Interface: n.interfaces[i], Endpoints: w.Cluster.Endpoints(), Name: ledgerName}
	for _, node := range w.Cluster.Nodes {
		target.HTTP = append(target.HTTP, node.HTTP)
	}
	client, err := target.Open(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	l.SendThrough(neighbours.Through(client, w.Store()))
	m := &meter{name: target.Interface, system: w, ledger: l}
	var top float64
	if len(n.rates) > 0 {
		top = n.rates[i]
	} else {
		top = m.highest(ctx, trialTime).offered
	}
	l.Run(ctx, top/2, trialTime)
	alone := m.run(ctx, top/2, n.duration)
	reportBeside("nothing", alone, alone, neighbours.Tally{})
	target.Name = neighbourName
	for _, kind := range n.kinds {
		neighbour := neighbours.Neighbour{Target: target, Kind: kind, ShipmentPrefix: ledgerPrefix + "s/", Shipments: n.rows, Rate: floodFactor * top}
		p, did, err := n.beside(ctx, w.DB, m, top/2, neighbour)
		if err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
		reportBeside(kind, p, alone, did)
	}
	// A second run alone shows how far two differ by chance.
	reportBeside("nothing", m.run(ctx, top/2, n.duration), alone, neighbours.Tally{})
	return m.err
}

func (n *neighbourhood) beside(ctx context.Context, db *waybill.DB, m *meter, rate float64, neighbour neighbours.Neighbour) (p point, did neighbours.Tally, err error) {
	if neighbour.Kind == neighbours.Flood {
		if err := db.SetCaller(ctx, waybill.CallerRule{Name: neighbour.Name, Priority: waybill.PriorityLow}); err != nil {
			return p, did, err
		}
		defer func() { err = errors.Join(err, db.RemoveCaller(ctx, neighbour.Name)) }()
		pace.Sleep(ctx, ruleDelay)
	}
	process, err := neighbour.Start(ctx, n.cpus)
	if err != nil {
		return p, did, err
	}
	defer func() { err = errors.Join(err, process.Stop()) }()
	onset := m.ledger.Run(ctx, rate, neighbourOnset).Calm
	log.Printf("%s: p99s of %.1f and %.1f ms as the %s began, and %d refused", m.name, ms(onset.Read(99)), ms(onset.Txn(99)), neighbour.Kind, onset.Misses)
	before, err := process.Tally()
	if err != nil {
		return p, did, err
	}
	p = m.run(ctx, rate, n.duration)
	after, err := process.Tally()
	return p, neighbours.Tally{Served: after.Served - before.Served, Failed: after.Failed - before.Failed, Dropped: after.Dropped - before.Dropped}, err
}

func reportBeside(kind string, p, alone point, did neighbours.Tally) {
	t, seconds := p.Calm, p.Duration.Seconds()
	times := []float64{ms(t.Read(99)) / ms(alone.Calm.Read(99)), ms(t.Txn(99)) / ms(alone.Calm.Txn(99))}
	fmt.Printf("%-7s %-7s %6.0f %8.1f %6.2f %7.1f %6.2f %7d %7.1f %6.2f %8.0f %8.0f %8.0f %v\n",
		p.name, kind, p.offered, ms(t.Read(99)), times[0], ms(t.Txn(99)), times[1], t.Misses, p.CPUSeconds/seconds, p.stolen/seconds,
		float64(did.Served)/seconds, float64(did.Failed)/seconds, float64(did.Dropped)/seconds, t.Misses == 0 && slices.Max(times) <= mostSlowdown)
	if t.FirstMiss != nil {
		log.Printf("the first refusal: %v", t.FirstMiss)
	}
}
