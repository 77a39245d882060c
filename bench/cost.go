package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// costed is timed, and also reports the servers' CPU time and the most memory that one of them had meanwhile.
func costed(name, measure string, s system.System, work func() error) error {
	before, err := system.Measure(s)
	if err != nil {
		return err
	}
	working, done := context.WithCancel(context.Background())
	var watcher errgroup.Group
	var latest system.Usage
	var peak int
	watcher.Go(func() (err error) {
		for more := true; more && err == nil; peak = max(peak, latest.Resident) {
			more = pace.Sleep(working, 250*time.Millisecond)
			latest, err = system.Measure(s)
		}
		return err
	})
	err = timed(name, measure, work)
	done()
	if err := errors.Join(err, watcher.Wait()); err != nil {
		return err
	}
	report(name, measure+"-cpu", latest.CPUSeconds-before.CPUSeconds, "core-s")
	report(name, measure+"-memory", float64(peak>>20), "MiB")
	return nil
}

func reportTails(when string, tally *ledger.Tally) {
	report("waybill", "read-p99-"+when, ms(tally.Read(99)), "ms")
	report("waybill", "txn-p99-"+when, ms(tally.Txn(99)), "ms")
}

// logSeconds shows which phase of some work disturbs the traffic.
func logSeconds(result ledger.Result) {
	line := []byte("p99 of reads/transactions in each second, ms:")
	for _, second := range result.Seconds {
		line = fmt.Appendf(line, " %.1f/%.0f", ms(second.Reads.Percentile(99)), ms(second.Txns.Percentile(99)))
	}
	log.Printf("%s", line)
}
