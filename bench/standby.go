package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	linkEvery   = 5 * time.Second
	coldImports = 8
)

// standbyDrill runs the ledger workload on a primary while a standby follows, and then promotes that.
type standbyDrill struct {
	*bench
	standbyCPUs string
	clients     int
	coldGB      float64
	kills       bool

	primary, standby *system.Waybill
	url              string
	job              waybill.JobID
	// seen has the standby's fingerprints, by time.
	seen map[waybill.Timestamp]waybill.Fingerprint
}

func (b *bench) standbyCommand() *cobra.Command {
	d := &standbyDrill{bench: b, seen: map[waybill.Timestamp]waybill.Fingerprint{}}
	cmd := &cobra.Command{
		Use: "standby", Short: "A standby's lag and CPU time under the ledger workload, and its promotion while a node dies", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return d.run(cmd.Context()) },
	}
	cmd.AddCommand(&cobra.Command{
		Use: "rejoin", Short: "How long an old primary takes to rejoin after both clusters have taken writes, and a switch back", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return d.onTwoClusters(cmd.Context(), d.rejoin) },
	})
	flags := cmd.PersistentFlags()
	flags.StringVar(&d.standbyCPUs, "standby-cpus", "26-31", "the standby's `cores`")
	flags.IntVar(&d.clients, "clients", 16, "how many programs send the traffic")
	flags.Float64Var(&d.coldGB, "cold-gb", 0, "gigabytes of further rows, which the traffic leaves alone")
	flags.BoolVar(&d.kills, "kills", false, "kill the standby's nodes and the blob server in turn, and take its fingerprints meanwhile")
	return cmd
}

func (d *standbyDrill) run(ctx context.Context) error {
	job := workload.Config{
		Mix: ledger.Mixes()[0], Seed: d.seed, Shipments: d.rows, Ranges: d.rows / 1000, LeaseMoves: float64(d.rows / 3000), Rate: d.rate(), Duration: d.duration,
		Handles: d.clients, Processes: d.clients, Skip: []string{workload.StepRestores}, Logf: log.Printf,
	}
	if err := job.Validate(); err != nil {
		return err
	}
	return d.onTwoClusters(ctx, func(ctx context.Context) error {
		applied, err := d.accompany(ctx, job)
		if err != nil {
			return err
		}
		return d.compare(ctx, applied)
	})
}

// onTwoClusters runs a scene once the standby has begun to load the primary's cold rows.
func (d *standbyDrill) onTwoClusters(ctx context.Context, scene func(context.Context) error) (err error) {
	first, second := d.Config, d.Config
	first.WaybillPort, second.WaybillPort, second.CPUs = d.Port, d.Port+100, d.standbyCPUs
	if d.primary, err = first.StartWaybill(ctx, true); err != nil {
		return err
	}
	defer d.primary.Close()
	if d.standby, err = second.StartWaybill(ctx, false); err != nil {
		return err
	}
	defer d.standby.Close()
	if err := d.begin(ctx); err != nil {
		return err
	}
	return errors.Join(scene(ctx), d.standby.Cluster.Crashed())
}

// coldRows returns how many rows each of the imports has.
func (d *standbyDrill) coldRows() int {
	return int(d.coldGB * 1e9 / coldImports / float64(len(bulkKey("cold/0/", 0))+valueBytes))
}

// begin imports the cold rows, and has the standby follow the primary's backup.
func (d *standbyDrill) begin(ctx context.Context) (err error) {
	var group errgroup.Group
	each := d.coldRows()
	for n := uint64(0); n < coldImports && each > 0; n++ {
		group.Go(func() error {
			_, err := d.primary.DB.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
				prefix, random := fmt.Sprintf("cold/%d/", n), rand.New(rand.NewPCG(d.seed, n))
				for i := range each {
					if !yield(waybill.Row{Key: bulkKey(prefix, i), Value: bulkValue(random, valueBytes)}, nil) {
						return
					}
				}
			}, waybill.ImportOptions{})
			return err
		})
	}
	if err := timed("primary", "import-of-cold-rows", group.Wait); err != nil {
		return err
	}
	d.url = d.standby.Cluster.BackupURL()
	if _, err := d.primary.DB.Backup(ctx, d.url, waybill.BackupOptions{}); err != nil {
		return err
	}
	if _, err := d.primary.DB.SetBackupSchedule(ctx, waybill.BackupSchedule{URL: d.url, Every: linkEvery, FullEvery: 7 * 24 * time.Hour}); err != nil {
		return err
	}
	d.job, err = d.standby.DB.StartStandby(ctx, d.url)
	return err
}

// accompany runs the job, and returns the times that the standby applied during its traffic. That begins once the
// standby has caught up with the loading, and the promotion comes as soon as it ends.
func (d *standbyDrill) accompany(ctx context.Context, job workload.Config) (applied []waybill.Timestamp, err error) {
	logs, err := os.MkdirTemp("", "bench-clients-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(logs)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	must := func(err error) {
		if err != nil {
			cancel(err)
		}
	}
	loaded := d.watch(ctx, "loading")
	job.Timed = func() func(workload.Figures) {
		must(timed("standby", "catch-up-after-loading", func() error { return d.catchUp(ctx) }))
		loaded()
		followed := d.watch(ctx, "traffic")
		sending, sent := context.WithCancel(ctx)
		var faults errgroup.Group
		if d.kills {
			faults.Go(func() error { return d.killInTurn(ctx, sending) })
			faults.Go(func() error { return d.keepReading(ctx, sending) })
		}
		return func(workload.Figures) {
			sent()
			applied = followed()
			must(faults.Wait())
			must(d.promote(ctx))
		}
	}
	result, err := workload.RunOn(ctx, d.primary.Cluster, dev.Config{Binary: d.Waybill, Dir: logs}, job)
	if err := errors.Join(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	if result.Violations > 0 {
		return nil, fmt.Errorf("the primary gave wrong answers, so no figure counts: %q", result.Findings)
	}
	report("primary", "rate", result.RequestsPerSecond, "requests/s")
	return applied, nil
}

func (d *standbyDrill) catchUp(ctx context.Context) error {
	now, err := d.primary.DB.Now(ctx)
	if err != nil {
		return err
	}
	return d.await(ctx, func(s waybill.StandbyStatus) bool { return s.Applied >= now && s.Lag < 2*linkEvery })
}

func (d *standbyDrill) await(ctx context.Context, wanted func(waybill.StandbyStatus) bool) error {
	for {
		if status, err := d.standby.DB.Standby(ctx); err != nil || wanted(status) {
			return err
		}
		pace.Sleep(ctx, 50*time.Millisecond)
	}
}

// owner returns the node that runs the standby's job, once one does.
func (d *standbyDrill) owner(ctx context.Context) (*dev.Node, error) {
	for nodes := d.standby.Cluster.Nodes; ; pace.Sleep(ctx, 50*time.Millisecond) {
		job, err := d.standby.DB.Job(ctx, d.job)
		if err != nil {
			return nil, err
		}
		if job.Parked || job.Finished != 0 {
			return nil, fmt.Errorf("the standby's job will get no node: %+v", job)
		}
		if i := slices.IndexFunc(nodes, func(n *dev.Node) bool { return n.ID == job.Node }); i >= 0 {
			return nodes[i], nil
		}
	}
}

// killInTurn keeps taking away the node with the standby's job, and then the blob server. The workload kills the primary's node.
func (d *standbyDrill) killInTurn(ctx, sending context.Context) error {
	const away, between = 4 * time.Second, 8 * time.Second
	for turn := 0; pace.Sleep(sending, between); turn++ {
		victim, name := d.standby.Cluster.Blob, "the blob server"
		if turn%2 == 0 {
			node, err := d.owner(ctx)
			if err != nil {
				return err
			}
			victim, name = node.Process, fmt.Sprint("the standby's node ", node.ID)
		}
		victim.Kill()
		log.Printf("killed %s", name)
		pace.Sleep(sending, away)
		if err := victim.Start(); err != nil {
			return err
		}
		for _, node := range d.standby.Cluster.Nodes {
			if err := node.AwaitReady(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *standbyDrill) keepReading(ctx, sending context.Context) error {
	for pace.Sleep(sending, time.Second) {
		now, err := d.standby.DB.Now(ctx)
		if err == nil {
			err = d.read(ctx, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// read takes the standby's fingerprint of a time, unless it has that already.
func (d *standbyDrill) read(ctx context.Context, at waybill.Timestamp) (err error) {
	if _, ok := d.seen[at]; !ok {
		d.seen[at], err = d.standby.DB.AsOf(at).Fingerprint(ctx, waybill.Span{})
	}
	return err
}

// promote times the way from the order to the first write, with a new link still to apply. The job's node is killed
// once it has begun to change the ranges, and stays away.
func (d *standbyDrill) promote(ctx context.Context) error {
	last, err := d.primary.DB.Backup(ctx, d.url, waybill.BackupOptions{})
	if err != nil {
		return err
	}
	var at, written waybill.Timestamp
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.killPromoter(groupCtx) })
	group.Go(func() error {
		return timed("standby", "promotion", func() (err error) {
			if at, err = d.standby.DB.PromoteStandby(groupCtx, waybill.PromoteOptions{Mode: waybill.Drill, Expect: []string{last.Head}}); err != nil {
				return err
			}
			result, err := d.standby.DB.Exec(groupCtx, waybill.NewTxn().Delete([]byte("absent")))
			written = result.Timestamp
			return err
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	d.seen[at], err = d.standby.DB.AsOf(written).Fingerprint(ctx, waybill.Span{})
	report("standby", "size", float64(d.seen[at].Rows), "rows")
	return err
}

func (d *standbyDrill) killPromoter(ctx context.Context) error {
	if err := timed("standby", "promotion-until-the-kill", func() error {
		return d.await(ctx, func(s waybill.StandbyStatus) bool { return s.State != "following" })
	}); err != nil {
		return err
	}
	soon, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	node, err := d.owner(soon)
	if err != nil {
		return fmt.Errorf("the promotion was over before its node could be killed: %w", err)
	}
	node.Kill()
	return nil
}

// compare fails unless the primary has the fingerprints that were seen, and the same as the standby at a random one of some times.
func (d *standbyDrill) compare(ctx context.Context, applied []waybill.Timestamp) error {
	if len(applied) == 0 {
		return errors.New("the standby never said what it had applied")
	}
	if err := d.read(ctx, applied[d.seed%uint64(len(applied))]); err != nil {
		return err
	}
	for at, sum := range d.seen {
		want, err := d.primary.DB.AsOf(at).Fingerprint(ctx, waybill.Span{})
		if err != nil {
			return err
		}
		if sum != want {
			return fmt.Errorf("as of %v the standby has %v and the primary %v, so no figure counts", at, sum, want)
		}
	}
	report("standby", "equal-fingerprints", float64(len(d.seen)), "times")
	return nil
}
