package main

import (
	"context"
	"fmt"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// handover measures what a post and a hand-over each add to the servers' CPU time. It runs the main job's reads
// alone, then with its posts, and then with its hand-overs too, each on a new cluster.
func (b *bench) handover(ctx context.Context) error {
	whole := mix("ledger")
	reads, posts := whole, whole
	reads.Post, reads.HandOver, posts.HandOver = 0, 0, 0
	var cpu []float64
	fmt.Println(pointHeading)
	for _, m := range []ledger.Mix{reads, posts, whole} {
		p, err := b.runMix(ctx, m)
		if err != nil {
			return err
		}
		fmt.Println(p)
		cpu = append(cpu, p.CPUSeconds/float64(p.Calm.Requests)*1e6)
	}
	// Each transaction takes the place of a read.
	post, handOver := cpu[0]+(cpu[1]-cpu[0])/whole.Post, cpu[0]+(cpu[2]-cpu[1])/whole.HandOver
	report("waybill", "post", post, "µs")
	report("waybill", "hand-over", handOver, "µs")
	report("waybill", "hand-over", handOver/post, "posts")
	return nil
}

func (b *bench) runMix(ctx context.Context, m ledger.Mix) (point, error) {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return point{}, err
	}
	defer w.Close()
	l, err := b.load(ctx, w, ledger.Config{Mix: m, Ranges: machineRanges})
	if err != nil {
		return point{}, err
	}
	l.Run(ctx, b.rate(), trialTime)
	gauge := &meter{name: "waybill", system: w, ledger: l}
	p := gauge.run(ctx, b.rate(), b.duration)
	if gauge.err != nil {
		return p, gauge.err
	}
	return p, audit(ctx, l)
}
