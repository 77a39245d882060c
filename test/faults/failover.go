package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/faults/proxy"
	"github.com/tallowmere/waybill/test/load"
)

// calm is how long a healthy cluster is left alone before a failover is timed. A node that has just
// restarted may not vote, so a loss at that time is a second fault.
const calm = 3 * time.Second

func (s *strike) failoverKill() error {
	return s.timeFailover(func(m *member) func() error {
		m.Kill()
		return m.Start
	})
}

func (s *strike) failoverPause() error {
	return s.timeFailover(func(m *member) func() error {
		err := m.Pause()
		return func() error { return errors.Join(err, m.Resume()) }
	})
}

func (s *strike) failoverCut() error { return s.timeBlock(across) }

// failoverDeaf leaves a holder able to send to the other nodes, but not to hear them.
func (s *strike) failoverDeaf() error {
	return s.timeBlock(func(side ...*member) func(proxy.Flow) bool {
		return func(f proxy.Flow) bool { return betweenNodes(f) && f.To == side[0].party }
	})
}

func (s *strike) timeBlock(flows func(...*member) func(proxy.Flow) bool) error {
	return s.timeFailover(func(m *member) func() error {
		heal := s.network.Block(flows(m))
		return func() error {
			heal(s.oneIn(2))
			return nil
		}
	})
}

// timeFailover takes a holder away, and times how long a client needs to write to and read from each
// range: a merge or a handoff may involve others than its own. The load goes on meanwhile.
func (s *strike) timeFailover(lose func(*member) (heal func() error)) error {
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	pace.Sleep(s.ctx, calm)
	ranges := slices.DeleteFunc(s.ranges(), func(r waybill.Range) bool { return r.Leaseholder == 0 })
	if len(ranges) == 0 {
		s.logf("no range was listed in time")
		return nil
	}
	m := s.byID(ranges[s.IntN(len(ranges))].Leaseholder)
	if s.oneIn(2) {
		m = s.aim()
	} else {
		s.logf("%v", m)
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	var probes errgroup.Group
	began := time.Now()
	heal := lose(m)
	for _, r := range ranges {
		probes.Go(func() error { return s.probe(ctx, r, began) })
	}
	err := probes.Wait()
	took := time.Since(began).Round(time.Millisecond)
	s.logf("all served after %v", took)
	s.suite.totals.failovers[s.name] = append(s.suite.totals.failovers[s.name], took)
	return errors.Join(err, heal())
}

// probe deletes and reads a key that the load never uses. A restore's refusal is an answer too.
func (s *strike) probe(ctx context.Context, r waybill.Range, began time.Time) error {
	db, key := s.suite.dbs[1], []byte(max(string(r.Span.From), s.load.Prefix)+load.ProbeSuffix)
	_, err := db.Delete(ctx, key)
	written := time.Since(began)
	if err == nil || errors.Is(err, waybill.ErrSpanBusy) {
		_, err = db.Get(ctx, key)
	}
	filling := errors.Is(err, waybill.ErrSpanBusy) && bytes.Contains(key, []byte("restored/"))
	if !errors.Is(err, waybill.ErrNotFound) && !filling {
		return errors.Join(fmt.Errorf("range %d did not serve again", r.ID), err)
	}
	if took, limit := time.Since(began), s.suite.failoverLimit; limit > 0 && took > limit {
		s.logf("TOO SLOW: range %d, from %s, on nodes %v, took %v to write and %v in all", r.ID, r.Span.From, r.Replicas, written, took)
	}
	return nil
}
