package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/node/check"
)

// A node replaces the replicas that a bad block touches, and keeps its other leases. Other damage costs it the whole store, which
// it gives up when that is safe (R12).

var (
	probeGivenUp = probe.New("server_damaged_store_given_up")
	probeMended  = probe.New("server_damaged_replicas_replaced")
)

var healAgain = retry.Policy{First: 500 * time.Millisecond, Max: 10 * time.Second}

// mendTime is how long a node keeps its other leases. The balancer knows of no damaged range, and may hand its lease back.
const mendTime = 2 * time.Minute

// extent is what a node knows of its engine's damage.
type extent struct {
	// ranges are being replaced, unless the store is lost as a whole.
	ranges         []uint64
	whole, overdue bool
}

func (s storage) damage() error {
	if damage := s.engine.Damage(); damage != nil {
		return damage
	}
	return cmp.Or(s.raft.Damage(), s.raft.Spoiled())
}

func (inc *incarnation) extent() (e extent) {
	if known := inc.faults.extent.Load(); known != nil {
		e = *known
	}
	e.whole = e.whole || inc.storage.raft.Damage() != nil
	return e
}

// describeDamage is diskFault for a damaged store.
func (inc *incarnation) describeDamage(damage error) string {
	const mostNamed = 8
	switch e := inc.extent(); {
	case e.whole:
		return fmt.Sprintf("%v. The node rebuilds its store once all other replicas of its ranges are up to date, and a sound one serves each", damage)
	case len(e.ranges) == 0:
		return fmt.Sprintf("%v. The node is finding out what that has cost", damage)
	default:
		return fmt.Sprintf("%v. The node takes new copies of the ranges that this touches, %d in all: %v", damage, len(e.ranges), e.ranges[:min(len(e.ranges), mostNamed)])
	}
}

// onlyMending reports whether the disk has no fault but damage to some ranges or to the log, which should be over soon.
func (inc *incarnation) onlyMending() bool {
	e := inc.extent()
	damaged := inc.storage.damage() != nil || inc.faults.mending.Load() != nil
	return damaged && !e.whole && !e.overdue && inc.storage.engine.FlushTrouble() == nil && !inc.faults.readsHung.Load()
}

func (inc *incarnation) checkEvery() time.Duration {
	return inc.cfg.Limits.settings().With(inc.members.Policy()).CheckEvery
}

func (inc *incarnation) scrub(ctx context.Context) { inc.storage.engine.Scrub(ctx, inc.checkEvery) }

func (inc *incarnation) startChecks() *check.Service {
	checks := check.New(inc.server, check.Config{
		DB: inc.db, Store: inc.store, Members: inc.members, Period: inc.checkEvery, Logger: inc.log,
		Recovered: func() hlc.Timestamp { return inc.recovery.Order().Done },
	})
	inc.background(checks.Run)
	return checks
}

func (inc *incarnation) healDamage(ctx context.Context) {
	for pace.Sleep(ctx, faultPoll) {
		if damage := inc.storage.damage(); damage != nil {
			inc.log.Error("the store is damaged", "error", damage)
			inc.faults.mending.Store(&damage)
			inc.publish()
			if !inc.outlastDamage(ctx) {
				return
			}
			if e := inc.faults.extent.Swap(nil); len(e.ranges) > 0 {
				probeMended.Hit()
			}
			inc.faults.mending.Store(nil)
			inc.faults.healed.Add(1)
			inc.log.Warn("the damage is over, and the store is kept")
			inc.publish()
		}
	}
}

// outlastDamage reports whether the damage has ended before the store could be given up.
func (inc *incarnation) outlastDamage(ctx context.Context) bool {
	began := time.Now()
	_ = inc.storage.raft.FindSpoiled() // The sooner one is cut, the less likely it is to be needed. safeToRestart looks again.
	for failures := 0; failures == 0 || inc.keepMending(ctx, healAgain.Delay(failures)); failures++ {
		if inc.storage.sectors.readable() {
			inc.storage.raft.ForgetFailedReads()
		}
		inc.mend(time.Since(began) > mendTime)
		if inc.storage.damage() == nil && inc.safeToRestart() {
			return true
		}
		inc.publish()
		if failures == 0 || !inc.extent().whole {
			continue
		}
		err := inc.admin.ClearToGiveUp(ctx)
		if err == nil {
			probeGivenUp.Hit()
			inc.markStale()
			break
		} else if ctx.Err() == nil {
			inc.log.Warn("the damaged store is still needed", "reason", err)
		}
	}
	return false
}

// safeToRestart reports whether the disk is rid of the damage too. The log may have another link to a table that the engine has
// dropped, and the engine's manifest may still name it.
func (inc *incarnation) safeToRestart() bool {
	err := cmp.Or(inc.storage.raft.FindSpoiled(), inc.storage.engine.Flush())
	if err != nil {
		inc.log.Warn("the damage cannot be mended yet", "error", err)
	}
	return err == nil && inc.storage.damage() == nil
}

func (inc *incarnation) diskSound(store wire.StoreID) bool {
	return inc.members.Node(wire.NodeOf(store)).GetDiskFault() == ""
}

// keepMending passes the time until the damaged tables are read again. It returns false once ctx has ended.
func (inc *incarnation) keepMending(ctx context.Context, wait time.Duration) bool {
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	inc.store.KeepMending(waiting, inc.diskSound)
	return ctx.Err() == nil
}

// mend also replaces what it can of a store that is to be given up, which may have a long wait.
func (inc *incarnation) mend(overdue bool) {
	confined, err := inc.storage.engine.Assess()
	e := extent{ranges: inc.extent().ranges, whole: !confined, overdue: overdue || err != nil}
	ranges, mendErr := inc.store.Mend(inc.diskSound)
	if len(ranges) > 0 {
		e.ranges = ranges
		inc.log.Warn("damaged replicas wait for copies", "ranges", ranges)
	}
	if err = cmp.Or(err, mendErr); err != nil {
		inc.log.Warn("the damage cannot be mended yet", "error", err)
	}
	inc.faults.extent.Store(&e)
}

func (s scrape) damage(inc *incarnation) {
	s.emit(prometheus.CounterValue, "damage_ended_total", "How often damage was mended, or passed, without the loss of the store.", float64(inc.faults.healed.Load()))
	if p := inc.storage.engine.Scrubbed(); !p.Finished.IsZero() {
		s.gauge("scrub_progress", "The share of the store that the scrubber's latest pass has read.", p.Done)
		s.gauge("scrub_age_seconds", "Time since the scrubber last finished a pass.", time.Since(p.Finished).Seconds())
	}
}
