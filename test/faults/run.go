package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/test/faults/proxy"
	"github.com/tallowmere/waybill/test/history"
	"github.com/tallowmere/waybill/test/load"
)

// suite is one run.
type suite struct {
	options
	log *log.Logger
	dbs []*waybill.DB
	// open makes another handle.
	open func(context.Context) (*waybill.DB, error)
	// nemesis is nil if faults come from outside.
	nemesis *nemesis
	// earlier has each finished round's fingerprint, by its prefix.
	earlier map[string]waybill.Fingerprint
	totals  *totals
	// stubs are a wide run's clients of single nodes.
	stubs []load.Stub
}

func run(ctx context.Context, o options, out io.Writer) (_ *totals, err error) {
	s := &suite{options: o, log: log.New(out, "", log.Ltime|log.Lmicroseconds|log.LUTC), earlier: map[string]waybill.Fingerprint{}, totals: newTotals()}
	if o.dir != "" {
		err = os.Mkdir(o.dir, 0o750)
	} else if s.dir, err = os.MkdirTemp("", "waybill-faults-"); err == nil {
		defer func() {
			if err == nil || ctx.Err() != nil {
				os.RemoveAll(s.dir)
			}
		}()
	}
	if err != nil {
		return nil, err
	}
	if o.endpoints != "" {
		err = s.runOutside(ctx)
	} else {
		err = s.runLocal(ctx)
	}
	if o.drill == "" {
		s.totals.print(out)
	}
	if err = errors.Join(err, s.totals.checkFailovers(o.failoverLimit)); err != nil {
		return s.totals, fmt.Errorf("seed %d, with logs and evidence in %s: %w", o.seed, s.dir, err)
	}
	fmt.Fprintf(out, "PASS: seed %d, %v of load, no violation\n", o.seed, o.duration)
	return s.totals, nil
}

func (s *suite) runLocal(ctx context.Context) (err error) {
	c := new(cluster)
	defer c.close()
	if err := c.start(ctx, s.options); err != nil {
		return err
	}
	if s.drill != "" {
		return errors.Join(s.runDrill(ctx, c), c.crashed())
	}
	if s.nemesis, err = newNemesis(s, c); err != nil {
		return err
	}
	s.backupURL, s.http = c.backupURL, c.members[0].http+","+c.members[1].http
	return errors.Join(s.rounds(ctx, c.endpoints(), waybill.WithDialer(proxy.Dialer(proxy.Client))), c.crashed())
}

func (s *suite) runOutside(ctx context.Context) error {
	s.round = s.duration
	return s.rounds(ctx, strings.Split(s.endpoints, ","))
}

func (s *suite) rounds(ctx context.Context, endpoints []string, opts ...waybill.Option) error {
	opening, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s.open = func(ctx context.Context) (*waybill.DB, error) { return waybill.Open(ctx, endpoints, opts...) }
	for i := range 1 + max(s.handles, 4) {
		opening := opening
		if s.harsh && i > 0 && i%2 == 0 {
			opening = route.AlwaysRelay(opening)
		}
		db, err := s.open(opening)
		if err != nil {
			return err
		}
		defer db.Close()
		s.dbs = append(s.dbs, db)
	}
	nodes, err := s.dbs[0].Nodes(opening)
	if err != nil {
		return err
	}
	s.nodes = len(nodes)
	if s.wide {
		hangUp, err := s.dialStubs(endpoints)
		defer hangUp()
		if err := errors.Join(err, s.checkUpload(opening)); err != nil {
			return err
		}
	}
	for n, left := 1, s.duration; left > 0; n, left = n+1, left-s.round {
		if err := s.runRound(ctx, n, s.faultsFor(min(left, s.round))); err != nil {
			return fmt.Errorf("round %d: %w", n, err)
		}
		if s.nemesis != nil && s.nemesis.rewinds && !hasty(n) {
			if err := s.rewindAfter(ctx, n); err != nil {
				return fmt.Errorf("%s, after round %d: %w", rewindName, n, err)
			}
		}
	}
	return nil
}

func (s *suite) newLoad(round int) *load.Load {
	config := load.Config{
		DBs: s.dbs[1:], Watcher: s.dbs[0], Seed: s.seed<<16 + uint64(round), Prefix: fmt.Sprintf("faults/%d/%03d/", s.seed, round),
		Clients: s.clients, Pause: s.pause, Nodes: s.nodes, Open: s.open, OpenArchive: waybill.OpenArchive, Moves: s.moves,
		// Disks that are put back would bring a schedule back.
		Continuous: s.continuous && s.backupURL != "" && round < rewindRounds,
	}
	if config.Continuous {
		config.Keep = s.keep
	}
	if hasty(round) {
		config.History = hastyHistory
	}
	if path, query, _ := strings.Cut(s.backupURL, "?"); path != "" {
		config.BackupURL = fmt.Sprintf("%s/%d-%d?%s", path, s.seed, round, query)
	}
	if s.nemesis != nil {
		config.Before = s.nemesis.notice
	}
	if s.wide {
		config.Wide = s.wideLoad(round)
	}
	return load.New(config)
}

const hastyHistory = 10 * time.Second

// hasty rounds make the cluster collect garbage, split, merge and give up on nodes within seconds.
func hasty(round int) bool { return round%2 == 0 }

func (s *suite) changeSettings(ctx context.Context, round int) error {
	if round == 1 {
		return nil
	}
	settings := map[string]string{"history": hastyHistory.String(), "merge_after": "5s", "split_load": "300", "dead_after": "4s"}
	for name, value := range settings {
		if !hasty(round) {
			value = "default"
		}
		if _, err := s.dbs[0].SetSetting(ctx, name, value); err != nil {
			return err
		}
	}
	return nil
}

// harm is what goes on beside a round's load. It returns once it has healed.
type harm func(context.Context, *load.Load) error

func (s *suite) faultsFor(length time.Duration) harm {
	return func(ctx context.Context, l *load.Load) error {
		if s.nemesis != nil {
			return s.nemesis.run(ctx, l, length)
		}
		if s.badClocks {
			l.Recorder().BadClocks()
		}
		pace.Sleep(ctx, length)
		return nil
	}
}

func (s *suite) runRound(ctx context.Context, round int, meanwhile harm) error {
	l := s.newLoad(round)
	preparing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := errors.Join(s.changeSettings(preparing, round), l.Prepare(preparing)); err != nil {
		return err
	}
	s.log.Printf("round %d starts; its record's time is %v", round, l.Recorder().Time())
	if err := underLoad(ctx, l, meanwhile); err != nil {
		return err
	}
	settling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	healed := time.Now()
	if err := l.Settle(settling); err != nil {
		// The record lacks outcomes, so a check of it would only mislead.
		return errors.Join(err, s.saveEvidence(l.Recorder().Record(), history.Report{}))
	}
	settled, record := time.Now(), l.Recorder().Record()
	report := history.Check(record)
	s.totals.addRound(record, report)
	s.log.Printf("round %d: %d operations, settled in %v, checked in %v, %d violations", round, len(record.Ops),
		settled.Sub(healed).Round(time.Millisecond), time.Since(settled).Round(time.Millisecond), len(report.Violations))
	if err := report.Err(); err != nil {
		return errors.Join(err, s.saveEvidence(record, report))
	}
	return s.checkEarlier(ctx, l.Prefix)
}

// underLoad runs the load until the last fault has healed.
func underLoad(ctx context.Context, l *load.Load, meanwhile harm) error {
	loading, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		l.Run(loading)
	}()
	err := meanwhile(ctx, l)
	stop()
	select {
	case <-stopped:
	case <-time.After(patience):
		err = errors.Join(err, fmt.Errorf("P10: a call has outlasted its deadline, and still hangs %v after the load's end", patience))
	}
	return cmp.Or(ctx.Err(), err)
}

// checkEarlier checks that later faults have changed nothing that earlier rounds left, and adds a round.
func (s *suite) checkEarlier(ctx context.Context, finished string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for prefix, want := range s.earlier {
		got, err := s.dbs[0].Fingerprint(ctx, waybill.Prefix(prefix))
		if err != nil {
			return err
		}
		if got != want {
			return fmt.Errorf("P1: nothing has written under %s, yet its fingerprint went from %v to %v", prefix, want, got)
		}
	}
	s.earlier[finished], err = s.dbs[0].Fingerprint(ctx, waybill.Prefix(finished))
	return err
}
