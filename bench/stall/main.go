// Command stall measures what paused nodes cost the requests that do not need them. It starts a cluster of processes in three
// zones, and sends 93% gets and 7% transactions from one handle, at a fixed rate.
//
// journal/decisions/stalled-calls.md has its figures.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	zones, ranges = 3, 900
	txnPercent    = 7
	// A run has three phases, and the nodes are paused for the second.
	phases, phaseTime = 3, 6 * time.Second
)

var (
	rate   = flag.Int("rate", 50_000, "requests a second")
	paused = flag.Int("paused", 1, "how many nodes of one zone to pause")
	waits  = flag.Bool("wait", false, "start each request with DB.Go, and not with a go statement")
)

func main() {
	config := dev.Config{Zones: zones, Cache: "32MiB"}
	flag.StringVar(&config.Binary, "binary", "waybill", "the waybill program")
	flag.IntVar(&config.Nodes, "nodes", 9, "how many to start")
	flag.IntVar(&config.Port, "port", 0, "the first node's; by default free ones")
	flag.StringVar(&config.CPUs, "cpus", "", "the nodes' cores")
	flag.Parse()
	log.SetFlags(0)
	if *rate <= 0 || *paused < 0 || *paused > config.Nodes/zones {
		log.Fatal("-rate must be positive, and -paused from 0 to a third of -nodes")
	}
	if err := run(context.Background(), config); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, config dev.Config) (err error) {
	if config.Dir, err = os.MkdirTemp("", "waybill-stall-"); err != nil {
		return err
	}
	defer os.RemoveAll(config.Dir)
	cluster, err := dev.Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	t := &trial{keys: map[bool][][]byte{}, share: float64(*paused) / float64(config.Nodes)}
	if t.db, err = cluster.Open(ctx); err != nil {
		return err
	}
	defer t.db.Close()
	for i := range *paused {
		t.victims = append(t.victims, cluster.Nodes[i*zones+1])
	}
	if err := t.prepare(ctx); err != nil {
		return err
	}
	pause := make(chan error, 1)
	time.AfterFunc(phaseTime, func() { pause <- t.pause() })
	if err := errors.Join(t.send(ctx), <-pause); err != nil {
		return err
	}
	t.report()
	return nil
}

type trial struct {
	db      *waybill.DB
	victims []*dev.Node
	// keys has the first of each range, by whether a victim held that at the start. Those get share of the requests, however many they are.
	keys  map[bool][][]byte
	share float64

	mu sync.Mutex
	// The requests, by the phase in which they fell due.
	spared, stalled [phases]loadgen.Latencies
	failed          int
}

func (t *trial) prepare(ctx context.Context) error {
	var keys [][]byte
	for i := range ranges {
		keys = append(keys, fmt.Appendf(nil, "k%04d", i))
	}
	if err := t.db.Split(ctx, keys...); err != nil {
		return err
	}
	for _, key := range keys {
		if _, err := t.db.Put(ctx, key, make([]byte, 256)); err != nil {
			return err
		}
	}
	for r, err := range t.db.Ranges(ctx, waybill.Span{From: keys[0]}) {
		if err != nil {
			return err
		}
		stalls := slices.ContainsFunc(t.victims, func(n *dev.Node) bool { return n.ID == r.Leaseholder })
		t.keys[stalls] = append(t.keys[stalls], keys[0])
		// A lease that was placed stays for longer than the run.
		if err := t.db.TransferLease(ctx, keys[0], r.Leaseholder); err != nil {
			return err
		}
		keys = keys[1:]
	}
	if len(t.victims) > 0 && len(t.keys[true]) == 0 {
		return errors.New("the nodes to be paused hold no lease")
	}
	return nil
}

func (t *trial) pause() (err error) {
	for _, n := range t.victims {
		err = errors.Join(err, n.Pause())
	}
	time.Sleep(phaseTime)
	for _, n := range t.victims {
		err = errors.Join(err, n.Resume())
	}
	return err
}

// send stops on time, even if it is behind.
func (t *trial) send(ctx context.Context) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	for began, due := time.Now(), time.Duration(0); max(due, time.Since(began)) < phases*phaseTime; due += time.Second / time.Duration(*rate) {
		time.Sleep(due - time.Since(began))
		requests.Add(1)
		request := func(ctx context.Context) {
			defer requests.Done()
			stalls := rand.Float64() < t.share
			keys := t.keys[stalls]
			err := t.call(ctx, keys[rand.N(len(keys))])
			t.record(stalls, int(due/phaseTime), time.Since(began)-due, err)
		}
		if !*waits {
			go request(ctx)
		} else if err := t.db.Go(ctx, request); err != nil {
			requests.Done()
			return err
		}
	}
	return nil
}

func (t *trial) call(ctx context.Context, first []byte) (err error) {
	if rand.N(100) >= txnPercent {
		_, err = t.db.Get(ctx, first)
		return err
	}
	key := fmt.Appendf(nil, "%s/%d", first, rand.N(1000))
	_, err = t.db.Update(ctx, func(tx *waybill.Tx) error {
		if _, err := tx.GetForUpdate(key); err != nil && !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
		return tx.Put(key, key)
	})
	return err
}

func (t *trial) record(stalled bool, phase int, took time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err != nil:
		t.failed++
	case stalled:
		t.stalled[phase] = append(t.stalled[phase], took)
	default:
		t.spared[phase] = append(t.spared[phase], took)
	}
}

func (t *trial) report() {
	describe := func(l loadgen.Latencies) string {
		return fmt.Sprintf("%7d, p50 %4d, p90 %4d, p99 %4d ms", len(l), l.Percentile(50).Milliseconds(), l.Percentile(90).Milliseconds(), l.Percentile(99).Milliseconds())
	}
	for phase, name := range [phases]string{"before", "during", "after"} {
		fmt.Printf("%-6s  for other nodes: %s   for paused ones: %s\n", name, describe(t.spared[phase]), describe(t.stalled[phase]))
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%d failed; this program took %d MiB\n", t.failed, memory.Sys>>20)
}
