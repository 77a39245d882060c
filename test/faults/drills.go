package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/test/faults/node"
	"github.com/tallowmere/waybill/test/faults/proxy"
)

// A drill is one spell under the ledger's checked traffic, which shows what it costs clients.

const (
	// Traffic runs for so long before the spell, and after it.
	beforeSpell, afterSpell = 12 * time.Second, 20 * time.Second
	// A row of the report covers so many seconds.
	rowSeconds = 5
)

var drills = map[string]spell{
	"slow-link": (*cluster).slowLink, "slow-cpu": (*cluster).slowCPU, "slow-writes": (*cluster).slowWrites, "flapping": (*cluster).flap,
	"disk-small": (*cluster).smallDisk, "zone-lost": (*cluster).loseZone, "zone-lost-crowded": (*cluster).loseZoneOfCrowdedDisks,
	"crash-beside-stopped": (*cluster).crashBesideStopped, "crash-beside-dead": (*cluster).crashBesideDead, "crash-beside-zone": (*cluster).crashBesideZone,
	"rolling-restart": (*cluster).restartInTurn, "decommission": (*cluster).decommissionThree, "backup-refused": (*cluster).backUpWithout,
	"few-cores": (*cluster).halveCores, "heavy-scans": (*cluster).scanHeavily,
}

// restartInTurn waits for a healthy status after each node, as the manual says.
func (c *cluster) restartInTurn(ctx context.Context, _ *member) error {
	for _, m := range slices.Backward(c.members) {
		m.Stop(patience)
		if err := errors.Join(m.Start(), c.awaitHealth(context.WithoutCancel(ctx))); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) decommissionThree(ctx context.Context, _ *member) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	var ids []int
	for _, m := range c.members[len(c.members)-3:] {
		defer m.Kill()
		ids = append(ids, m.id)
	}
	c.members = c.members[:len(c.members)-3]
	return c.operator.DecommissionAll(ctx, ids, func(int, string) {})
}

// loseZoneOfCrowdedDisks keeps a zone away for longer than dead_after, from disks that are two thirds full.
// Its replicas would fill the others, and so must not be rebuilt.
func (c *cluster) loseZoneOfCrowdedDisks(ctx context.Context, lost *member) error {
	_, err := c.operator.SetSetting(ctx, "dead_after", "5s")
	before, unlisted := c.operator.Nodes(ctx)
	for _, m := range c.members {
		err = errors.Join(err, m.change(func(c *node.Conditions) { c.Capacity = node.TableBytes(m.store) * 3 / 2 }))
	}
	if err := errors.Join(err, unlisted, c.loseZone(ctx, lost)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	after, err := c.operator.Nodes(ctx)
	for i, n := range after {
		if had := before[i].Replicas; n.Replicas > had+had/10 {
			err = errors.Join(err, fmt.Errorf("node %d went from %d replicas to %d", n.ID, had, n.Replicas))
		}
	}
	return err
}

// backUpWithout makes full backups while the blob server refuses a node's key. Each must succeed, and name that node.
func (c *cluster) backUpWithout(ctx context.Context, m *member) error {
	defer c.blobProxy.Misbehave(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential="+m.accessKey()+"/") {
			forward.ServeHTTP(w, r)
			return
		}
		http.Error(w, "<Error><Code>InvalidAccessKeyId</Code><Message>unknown key</Message></Error>", http.StatusForbidden)
	})()
	backUp := func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		link, err := c.operator.Backup(ctx, c.backupURL, waybill.BackupOptions{Full: true})
		if err == nil && (len(link.Without) != 1 || !strings.Contains(strings.ToLower(link.Without[0]), m.String())) {
			return fmt.Errorf("a backup without %v names %q", m, link.Without)
		}
		return err
	}
	for {
		if err := backUp(); err != nil || !pace.Sleep(ctx, rowSeconds*time.Second) {
			return err
		}
	}
}

func (s *suite) runDrill(ctx context.Context, c *cluster) error {
	harm := drills[s.drill]
	if harm == nil {
		return fmt.Errorf("there is no drill %q; there are %v", s.drill, slices.Sorted(maps.Keys(drills)))
	}
	group, ctx := errgroup.WithContext(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	victim := c.members[len(c.members)-1]
	schedule := sync.OnceValue(func() time.Time {
		began := time.Now().Add(beforeSpell)
		group.Go(func() error {
			s.watch(watching, c, victim, began)
			return nil
		})
		group.Go(func() error {
			if err := errors.Join(c.checkSpread(ctx, s.zones), pace.Wait(ctx, time.Until(began))); err != nil {
				return err
			}
			lasts, cancel := context.WithTimeout(ctx, s.duration)
			defer cancel()
			defer func() { s.log.Printf("at %.1f s: %s is over", time.Since(began).Seconds(), s.drill) }()
			return harm(c, lasts, victim)
		})
		return began
	})
	group.Go(func() error {
		defer stopWatching()
		return s.runLedger(ctx, c.endpoints(), schedule)
	})
	return group.Wait()
}

// runLedger calls schedule as its traffic starts. That returns when the spell begins.
func (s *suite) runLedger(ctx context.Context, endpoints []string, schedule func() time.Time) error {
	open := func(ctx context.Context) (*waybill.DB, error) {
		return waybill.Open(ctx, endpoints, waybill.WithDialer(proxy.Dialer(proxy.Client)))
	}
	report, err := workload.Run(ctx, open, workload.Config{
		Mix: ledger.Mixes()[0], Seed: s.seed, Shipments: max(4*s.ranges, s.shipments), Ranges: s.ranges, Quiet: true,
		Duration: beforeSpell + s.duration + afterSpell, Rate: s.rate, Probes: s.probes,
		Logf: func(format string, _ ...any) {
			if strings.HasPrefix(format, "sending") {
				schedule()
			}
		},
	})
	if err != nil || report.Violations > 0 {
		return errors.Join(err, fmt.Errorf("%d violations: %q", report.Violations, report.Findings))
	}
	s.log.Printf("%8s %22s %22s %10s %10s %7s", "from s", "read p99: median, max", "txn p99: median, max", "slowest", "probe", "misses")
	by, zero := report.BySecond, int(schedule().Sub(report.Started).Seconds())
	for from := max(zero, 0) % rowSeconds; from+rowSeconds <= len(by.Misses); from += rowSeconds {
		row := func(all []float64) []float64 {
			padded := slices.Concat(all, make([]float64, len(by.Misses)))
			return slices.Sorted(slices.Values(padded[from : from+rowSeconds]))
		}
		var misses int64
		for _, n := range by.Misses[from : from+rowSeconds] {
			misses += n
		}
		const median, most = rowSeconds / 2, rowSeconds - 1
		reads, txns := row(by.ReadP99), row(by.TxnP99)
		s.log.Printf("%8d %14.1f %7.1f %14.1f %7.1f %10.0f %10.0f %7d", from-zero,
			reads[median], reads[most], txns[median], txns[most], row(report.Slowest)[most], row(report.Probes.Slowest)[most], misses)
	}
	if slices.ContainsFunc(by.Misses, func(n int64) bool { return n > 0 }) {
		return errors.New("some requests failed")
	}
	return nil
}

// watch logs each marked change in what a node holds.
func (s *suite) watch(ctx context.Context, c *cluster, m *member, began time.Time) {
	var told waybill.Node
	differs := func(a, b int) bool { return 3*max(a, b) > 4*min(a, b) }
	pace.Every(ctx, 500*time.Millisecond, func() {
		nodes, _ := c.operator.Nodes(ctx) // A look that fails is left out.
		for _, n := range nodes {
			if n.ID == m.id && (n.Live != told.Live || n.SlowCause != told.SlowCause || differs(n.Leases, told.Leases) || differs(n.Replicas, told.Replicas)) {
				told = n
				s.log.Printf("at %.1f s: %v has %d leases and %d replicas; live %t, slow %q",
					time.Since(began).Seconds(), m, n.Leases, n.Replicas, n.Live, n.SlowCause)
			}
		}
	})
}
