package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	peerRanges    = 240
	machineRanges = 1500
	warmUpRate    = 10_000
	trialTime     = 2 * time.Second
	ledgerPrefix  = "ledger/"
)

func mix(name string) ledger.Mix {
	mixes := ledger.Mixes()
	return mixes[slices.IndexFunc(mixes, func(m ledger.Mix) bool { return m.Name == name })]
}

// load fills a system with a ledger's rows, and warms it up.
func (b *bench) load(ctx context.Context, s system.System, config ledger.Config) (*ledger.Ledger, error) {
	config.Prefix, config.Seed, config.Shipments = ledgerPrefix, b.seed, uint32(b.rows)
	l := ledger.New(s.Store(), config)
	if err := s.Load(ctx, l); err != nil {
		return nil, fmt.Errorf("load: %w", err)
	}
	l.Run(ctx, warmUpRate, trialTime)
	return l, ctx.Err()
}

// startLoaded starts Waybill, and loads it.
func (b *bench) startLoaded(ctx context.Context, partitionable bool, config ledger.Config) (*system.Waybill, *ledger.Ledger, error) {
	w, err := b.StartWaybill(ctx, partitionable)
	if err != nil {
		return nil, nil, err
	}
	l, err := b.load(ctx, w, config)
	if err != nil {
		w.Close()
	}
	return w, l, err
}

// audit compares every row with the record, and fails if that or any earlier answer was wrong.
func audit(ctx context.Context, l *ledger.Ledger) error {
	if _, err := l.Settle(ctx); err != nil {
		return err
	}
	if _, err := l.Audit(ctx); err != nil {
		return err
	}
	if count, findings := l.Violations(); count > 0 {
		return fmt.Errorf("%d wrong answers, so no figure counts:\n%s", count, strings.Join(findings, "\n"))
	}
	return nil
}

// traffic prints a row for each of --rates, or one for the highest rate. Its trials go to stderr.
func (b *bench) traffic(ctx context.Context) error {
	fmt.Println(pointHeading)
	return b.each(ctx, func(name string, s system.System) error {
		l, err := b.load(ctx, s, ledger.Config{Mix: mix("simple"), Ranges: peerRanges})
		if err != nil {
			return err
		}
		m := &meter{name: name, system: s, ledger: l}
		var points []point
		if len(b.rates) == 0 {
			points = append(points, m.highest(ctx, b.duration))
		}
		for _, rate := range b.rates {
			points = append(points, m.run(ctx, rate, b.duration))
		}
		return m.report(ctx, points)
	})
}

// meter runs traffic and reads the servers' usage around it. It keeps its first error.
type meter struct {
	name   string
	system system.System
	ledger *ledger.Ledger
	err    error
}

// report prints the points, unless one could not be measured or an answer was wrong.
func (m *meter) report(ctx context.Context, points []point) error {
	if m.err != nil {
		return m.err
	}
	if err := audit(ctx, m.ledger); err != nil {
		return err
	}
	for _, p := range points {
		fmt.Println(p)
	}
	return nil
}

func (m *meter) highest(ctx context.Context, duration time.Duration) (p point) {
	rate := ledger.HighestRate(ctx, func(rate float64) ledger.Verdict {
		return m.measure(rate, func() ledger.Result { return m.ledger.StartTrial(ctx, rate).StopAfter(ctx, trialTime) }).Calm.Verdict()
	})
	for rate := range ledger.SlowerRates(rate) {
		if p = m.run(ctx, rate, duration); p.Calm.WithinLimits() {
			break
		}
	}
	return p
}

func (m *meter) run(ctx context.Context, rate float64, duration time.Duration) point {
	return m.measure(rate, func() ledger.Result { return m.ledger.Run(ctx, rate, duration) })
}

func (m *meter) measure(rate float64, traffic func() ledger.Result) point {
	before := m.read()
	result := traffic()
	after := m.read()
	p := point{name: m.name, offered: rate, Result: result, usage: usage{
		Usage:  system.Usage{CPUSeconds: after.CPUSeconds - before.CPUSeconds, Resident: after.Resident},
		client: after.client - before.client, stolen: after.stolen - before.stolen,
	}}
	log.Print(p)
	return p
}

// usage adds this program's CPU seconds, and those that a virtual machine waited for its host.
type usage struct {
	system.Usage
	client, stolen float64
}

func (m *meter) read() (u usage) {
	if m.err == nil {
		u, m.err = readUsage(m.system)
	}
	return u
}

func readUsage(s system.System) (usage, error) {
	servers, err := system.Measure(s)
	if err != nil {
		return usage{}, err
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return usage{}, err
	}
	machine, err := fs.Stat()
	if err != nil {
		return usage{}, err
	}
	self, err := fs.Self()
	if err != nil {
		return usage{}, err
	}
	own, err := self.Stat()
	return usage{Usage: servers, client: own.CPUTime(), stolen: machine.CPUTotal.Steal}, err
}

// point is one run at one rate.
type point struct {
	name    string
	offered float64
	ledger.Result
	usage
}

// Latencies are in milliseconds, and the three columns after misses in cores.
const pointHeading = "system               offered    served rows/core-s  read-p50  read-p99 read-p999   txn-p50   txn-p99  txn-p999   misses servers  client  stolen   MiB within"

func (p point) String() string {
	t, seconds := p.Calm, p.Duration.Seconds()
	return fmt.Sprintf("%-18s %9.0f %9.0f %11.0f %9.1f %9.1f %9.1f %9.1f %9.1f %9.1f %8d %7.1f %7.1f %7.1f %5d %v",
		p.name, p.offered, float64(t.Requests-p.Late)/seconds, float64(t.RowOps)/p.CPUSeconds,
		ms(t.Read(50)), ms(t.Read(99)), ms(t.Read(99.9)), ms(t.Txn(50)), ms(t.Txn(99)), ms(t.Txn(99.9)),
		t.Misses, p.CPUSeconds/seconds, p.client/seconds, p.stolen/seconds, p.Resident>>20, t.WithinLimits())
}
