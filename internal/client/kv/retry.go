package kv

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// settleAfter is how many snapshots in a row may be lost before the next one relies on clocks.
	settleAfter = 4
	// earlyRuns is how many runs may read early. Later ones depend on no other transaction's luck.
	earlyRuns = 3
	// stalledRun is how long a commit that waits for a lost range keeps its place at least, before it can conflict.
	stalledRun = 500 * time.Millisecond
)

// afterConflict has no budget: a conflict means that another transaction has committed.
var afterConflict = retry.Policy{First: 300 * time.Microsecond, Max: 200 * time.Millisecond}

var (
	ranAgain        = probe.New("txn_ran_again")
	snapshotSettled = probe.New("txn_snapshot_settled")
)

// Update runs fn in a transaction and commits it, unless fn fails. After a conflict it runs fn again,
// until ctx ends. It never does so while an earlier run might still commit.
func (db *DB) Update(ctx context.Context, fn func(*Tx) error) (hlc.Timestamp, error) {
	return db.run(ctx, false, fn)
}

// View is Update for a function that only reads. However busy the keys, it needs five runs at most. If even
// the last outlives the kept history, it fails with a conflict.
func (db *DB) View(ctx context.Context, fn func(*Tx) error) (hlc.Timestamp, error) {
	return db.run(ctx, true, fn)
}

func (db *DB) run(ctx context.Context, readOnly bool, fn func(*Tx) error) (hlc.Timestamp, error) {
	var (
		wanted span.Set // what the runs that lost their snapshot tried to read
		lost   int
		hot    *contested
		since  hlc.Timestamp
		// uncovered is a read whose range did not cover the last snapshot.
		uncovered *wire.Span
		longest   time.Duration
		// next is the script for the next run, from the last one. It is nil once no replays are left.
		next    *script
		replays = maxReplays
	)
	if db.Remote {
		replays = 0
	}
	if !readOnly {
		since = db.router.Time()
	}
	if err := db.router.AdmitTransaction(ctx); err != nil {
		return 0, err
	}
	for tries, early := 1, !readOnly && !db.Remote; ; tries++ {
		tx := db.Begin(ctx)
		tx.managed, tx.readOnly, tx.mayReadEarly, tx.contested = true, readOnly, early, hot
		tx.claim.Since, tx.claim.Conflicts = since, uint32(tries-1)
		tx.tentative = !readOnly && replays > 0 && (hot == nil || next != nil)
		if tx.tentative {
			tx.contested = nil
		}
		if lost > 0 {
			if err := tx.freshenFor(uncovered, wanted, lost >= settleAfter); err != nil {
				return 0, err
			}
		}
		var began time.Time
		if tries > renewAfter && longest >= longRun {
			tx.renewal, tx.claim.Conflicts = db.renew(ctx, 2*longest), max(tx.claim.Conflicts, conflictsFor(longest))
		}
		if tries > 1 && !readOnly {
			began = time.Now()
		}
		at, again, err := tx.attempt(func() error {
			if next == nil {
				return tx.lend(fn)
			}
			replays--
			tx.spoilt = tx.stage(next)
			if tx.spoilt != nil {
				return tx.spoilt
			}
			staged := time.Now()
			err := tx.lend(fn)
			if time.Since(staged) > slowReplay {
				replays = 0
			}
			return err
		})
		if !again || readOnly && tries > settleAfter {
			return at, err
		}
		if !began.IsZero() {
			took := time.Since(began)
			longest = max(longest, took)
			// Further runs would lock ever more, for ever longer, in vain if a range that they write is lost (X10).
			if took >= stalledRun && tx.finished && !tx.rehearsed {
				if err := db.awaitRanges(ctx, tx.writes.list); err != nil && ctx.Err() != nil {
					return 0, err
				}
			}
		}
		if uncovered = nil; tx.snapshot.uncovered {
			uncovered = tx.snapshot.lost
		}
		ranAgain.Hit()
		early = early && tries < earlyRuns && tx.spoilt == nil
		if s := &tx.snapshot; s.lost != nil {
			wanted, lost = s.set(append(wanted, s.lost.Span())...), lost+1
			// A fresh snapshot was not enough. A locking read moves it up, and finds the earlier reads changed.
			if rehearses := tx.exposed(func([]byte) bool { return true }); lost > 1 && !readOnly && (!rehearses || lost >= settleAfter-1) {
				hot = &contested{all: true}
			}
		} else if tx.finished || !tx.rehearsed {
			wanted, lost, hot = nil, 0, hot.after(tx)
		}
		next = nil
		if replays > 0 && !readOnly {
			next = tx.nextScript()
		}
		if tx.rehearsed {
			continue
		}
		if err := backOff(ctx, tries, err); err != nil {
			return 0, err
		}
	}
}

// contested is the keys for which even a plain read of a run queues, so that the run does not lose as the
// last one did. Nil has none.
type contested struct {
	keys map[string]bool
	all  bool
}

func (c *contested) has(key []byte) bool { return c != nil && (c.all || c.keys[string(key)]) }

// after returns the keys to lock after a run's commit has had a conflict. At first they are only those that it
// wrote: many may read a key that seldom changes, and should not all take turns each time that it does.
func (c *contested) after(tx *Tx) *contested {
	if c != nil {
		return &contested{all: true}
	}
	c = &contested{keys: map[string]bool{}}
	for _, w := range tx.writes.list {
		c.keys[string(w.Key)] = true
	}
	return c
}

// attempt runs fn and ends the transaction. It reports whether a failure calls for another run.
func (tx *Tx) attempt(fn func() error) (at hlc.Timestamp, again bool, err error) {
	tx.turn.Lock()
	defer tx.turn.Unlock()
	defer tx.Rollback()
	defer func() {
		// X8: nothing comes out of a run whose early read has not committed, not even a panic.
		if !again {
			_ = tx.confirm()
		}
		if tx.early = nil; tx.spoilt != nil {
			_ = recover()
			at, again, err = 0, mayRunAgain(tx.spoilt), tx.spoilt
		}
	}()
	err = fn()
	if tx.snapshot.lost != nil {
		// Whatever fn made of the conflict, it did not get to read what it needed.
		return 0, true, tx.err
	}
	if err != nil {
		return 0, false, err
	}
	at, err = tx.commit()
	return at, mayRunAgain(err), err
}

// mayRunAgain reports whether a commit has failed for good, and a new transaction could succeed.
func mayRunAgain(err error) bool {
	return api.HasCode(err, api.Code_CONFLICT) || api.HasCode(err, api.Code_ABORTED)
}

// freshenFor is freshen, for a snapshot at which a read is covered, unless that is nil. One from a clock that was far
// ahead would otherwise cost run after run, until the other clocks have caught up.
func (tx *Tx) freshenFor(read *wire.Span, wanted span.Set, settle bool) error {
	for tries := 1; ; tries++ {
		err := tx.freshen(wanted, settle)
		if err == nil && read != nil {
			err = tx.refresh(tx.ctx, read, &wire.Refresh{From: tx.snapshot.at, To: tx.snapshot.at})
		}
		if !api.HasCode(err, api.Code_NOT_COVERED) {
			return err
		}
		if err := backOff(tx.ctx, tries, tx.uncovered(read, err)); err != nil {
			return err
		}
		tx.err, tx.snapshot.lost, tx.snapshot.uncovered = nil, nil, false
	}
}

// freshen starts the snapshot at a timestamp that is fresh for wanted, so that reading those keys
// cannot lose it. With settle it is fresh for all keys: for those in other ranges than wanted's, as
// long as clocks agree.
func (tx *Tx) freshen(wanted span.Set, settle bool) error {
	var at hlc.Timestamp
	tx.snapshot.at, wanted = 0, withRowsForEntries(wanted)
	err := tx.inOneRun(func() (err error) {
		at, err = tx.db.observe(tx.ctx, true, wanted...)
		return err
	})
	if err != nil {
		return err
	}
	if settle {
		snapshotSettled.Hit()
		now, err := tx.db.router.Now(tx.ctx)
		if err != nil {
			return err
		}
		at, wanted = max(at, now), span.Set{keys.All}
	}
	tx.snapshot.at, tx.snapshot.fresh = at, wanted
	return nil
}

// backOff waits for a random time that grows with tries. If ctx ends first it returns cause.
func backOff(ctx context.Context, tries int, cause error) error {
	if afterConflict.Wait(ctx, tries) {
		return nil
	}
	return fmt.Errorf("%w; gave up after %d tries: %w", cause, tries, ctx.Err())
}
