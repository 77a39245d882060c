package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/load"
)

const (
	// One steady call falls due in each steadyGap, and waits for up to steadyTimeout.
	steadyGap     = 5 * time.Millisecond
	steadyTimeout = 15 * time.Second
	// The old rate is back once nine in ten of those in a sampleTime are answered within prompt.
	sampleTime    = 500 * time.Millisecond
	prompt        = time.Second
	steadySamples = 3
	// It must be so within recoveryLimit if the run has time limits, and within patience in any case.
	recoveryLimit = 5 * time.Second
	memoryLimit   = 2 << 30
	// hangBound is the most that one call may take in a healthy cluster. It is ten times what a failover may.
	hangBound = 30 * time.Second
)

// steady is calls that keep coming whether or not earlier ones are answered, as the load's own clients do not.
// They share the load's handles, so they pile up there during a fault. They are not recorded.
type steady struct {
	sample atomic.Pointer[sample]
}

type sample struct{ due, prompt atomic.Int64 }

// run reads in each of the load's ranges, and commits across two others, until ctx ends.
func (st *steady) run(ctx context.Context, l *load.Load) {
	keys := [][]byte{[]byte(l.Prefix + "\x00probe")}
	for r, err := range l.DBs[0].Ranges(ctx, waybill.Prefix(l.Prefix)) {
		if err == nil {
			keys = append(keys, []byte(max(string(r.Span.From), l.Prefix)+"\x00probe"))
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for due := time.Now(); pace.Sleep(ctx, time.Until(due)); due = due.Add(steadyGap) {
		counted := st.sample.Load()
		if counted != nil {
			counted.due.Add(1)
		}
		calls.Go(func() {
			if steadyCall(ctx, l.DBs[rand.IntN(len(l.DBs))], keys) == nil && counted != nil && time.Since(due) <= prompt {
				counted.prompt.Add(1)
			}
		})
	}
}

func steadyCall(ctx context.Context, db *waybill.DB, keys [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, steadyTimeout)
	defer cancel()
	if rand.IntN(2) == 0 {
		if _, err := db.Get(ctx, keys[rand.IntN(len(keys))]); !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
		return nil
	}
	n := rand.IntN(10_000)
	low, high := fmt.Appendf(nil, "a-steady/%d", n), fmt.Appendf(nil, "z-steady/%d", n)
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		if _, err := tx.GetForUpdate(low); err != nil && !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
		return errors.Join(tx.Put(low, nil), tx.Put(high, nil))
	})
	return err
}

// atOldRate takes one sample.
func (st *steady) atOldRate(ctx context.Context) bool {
	s := &sample{}
	st.sample.Store(s)
	pace.Sleep(ctx, sampleTime)
	st.sample.Store(nil)
	for ended := time.Now(); s.due.Load() == 0 || 10*s.prompt.Load() < 9*s.due.Load(); {
		if time.Since(ended) > prompt || !pace.Sleep(ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}

// awaitRecovery checks P10 for all the faults that have ended. hasTurn says that no fault can run beside it.
func (n *nemesis) awaitRecovery(ctx context.Context, name string, hasTurn bool) error {
	if err := n.awaitHealth(ctx); err != nil {
		return err
	}
	began, took := time.Now(), time.Duration(0)
	for ; !n.steady.atOldRate(ctx); took = time.Since(began) {
		if !hasTurn {
			if hasTurn = true; !n.turn.TryLock() {
				n.turn.Lock() // the fault that had it may be the cause
				began = time.Now()
			}
			defer n.turn.Unlock()
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if took > patience {
			return fmt.Errorf("P10: the cluster has been healthy for %v, and still does not keep up with its clients", patience)
		}
	}
	n.suite.totals.addRecovery(name, took.Round(time.Millisecond))
	return n.checkMemory()
}

// awaitOwnRecovery checks P10 for a fault that ran alone. The time runs from its end, whatever the status says, and
// the old rate must last until the cluster is healthy, and for steadySamples at least.
func (n *nemesis) awaitOwnRecovery(ctx context.Context, name string) error {
	ended, took, healthy := time.Now(), time.Duration(0), make(chan error, 1)
	go func() { healthy <- n.awaitHealth(ctx) }()
	for good := 0; good < steadySamples || len(healthy) == 0; good++ {
		if !n.steady.atOldRate(ctx) {
			good, took = -1, time.Since(ended)
		}
		if ctx.Err() != nil || took > patience {
			return cmp.Or(ctx.Err(), <-healthy, fmt.Errorf("P10: %v after the fault, the cluster still does not keep up with its clients", patience))
		}
	}
	n.suite.log.Printf("  %s: the old rate was back after %v", name, took.Round(time.Millisecond))
	n.suite.totals.addRecovery(name, took.Round(time.Millisecond))
	return errors.Join(<-healthy, n.checkMemory())
}

// forbidHangs holds the calls of the next stretch of time to hangBound. The cluster must be healthy, and no fault may run.
func (n *nemesis) forbidHangs(ctx context.Context, l *load.Load, stretch time.Duration) {
	if n.suite.flood == 0 {
		l.Calm(ctx, stretch, hangBound)
	}
}

// calm looks for calls that the faults so far have left to hang, before the next one can mend that.
func (s *strike) calm() error {
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	s.forbidHangs(s.ctx, s.load, 5*time.Second)
	return nil
}

func (n *nemesis) checkMemory() error {
	for _, m := range n.members {
		// These fail only on a system without /proc.
		if process, err := procfs.NewProc(m.PID()); err == nil {
			if status, err := process.NewStatus(); err == nil && status.VmHWM > memoryLimit {
				return fmt.Errorf("P10: %v has had %d MiB of memory", m, status.VmHWM>>20)
			}
		}
	}
	return nil
}
