package kv

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// A run of Update that meets a contended key goes on without locks, as a rehearsal, only to show which keys the function
// wants. A replay then locks those in the best order (X14).

var errRehearsed = api.Errorf(api.Code_CONFLICT, "other transactions contend for what this one read")

// rehearsal is what a run finds out for a replay.
type rehearsal struct {
	// tentative says that a replay may follow, so the run waits for no lock while it has another.
	tentative bool
	// skipped has the keys whose locks it has gone without.
	skipped [][]byte
	// timed says that the function has asked when some row was written, which an early read cannot tell.
	timed bool
	// finished says that it came as far as its commit, with the given locks, and after an early read of earlyKey, if any.
	finished bool
	had      [][]byte
	earlyKey []byte
	// rehearsed says that it has ended of its own accord.
	rehearsed bool
}

func hasKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// skips reports whether the run is to go without some locks that the function wants at once.
func (tx *Tx) skips(wanted ...[]byte) bool {
	if len(wanted) > maxSights && len(tx.locked)+len(tx.skipped) == 0 {
		tx.tentative = false
	}
	if !tx.tentative {
		return false
	}
	wanted = wanted[:min(len(wanted), maxSights)]
	skip := len(tx.skipped) > 0 || slices.ContainsFunc(wanted, func(key []byte) bool { return tx.prefersReplay(key, len(wanted) == 1) })
	if skip {
		tx.skipped = append(tx.skipped, wanted...)
	}
	return skip
}

// prefersReplay reports whether a key is contended, and unlikely to be the run's only one.
func (tx *Tx) prefersReplay(key []byte, alone bool) bool {
	k := tx.db.crowded.find(key)
	return k.crowded && (!alone || len(tx.snapshot.reads) > 0 || time.Now().Before(k.accompanied))
}

// heardOfLock takes the last answer to a locking get.
func (tx *Tx) heardOfLock(key []byte, resp *wire.Response) {
	if tx.managed {
		tx.db.crowded.noteLock(key, resp)
	} else if resp.Contended || resp.Met && resp.Heat >= warmHeat {
		// A free lock tells one from Begin nothing, since its rivals may have yet to take any.
		tx.db.crowded.noteLock(key, resp)
		tx.db.crowded.add(key)
	}
	tx.urgent = tx.urgent || resp.Contended
	if resp.Unlocked {
		tx.skipped = append(tx.skipped, key)
		if len(tx.locked) <= maxSights {
			tx.forgetLock(key)
		}
	}
}

func (tx *Tx) forgetLock(key []byte) {
	tx.locked = slices.DeleteFunc(tx.locked, func(other []byte) bool { return bytes.Equal(key, other) })
}

// readsOn comes before each read that is sent.
func (tx *Tx) readsOn() error {
	if tx.tentative && len(tx.locked) == 1 {
		tx.db.crowded.noteCompany(tx.locked[0])
		// To confirm its early read, it would hold up the key's whole queue. The next run goes without the lock.
		if tx.early != nil && tx.script == nil && tx.claim.Position == 0 && tx.db.crowded.has(tx.early.Key) {
			tx.early, tx.err, tx.spoilt, tx.rehearsed = nil, errRehearsed, errRehearsed, true
		}
	}
	return tx.confirm()
}

// replayable reports whether the run has read only a few single keys.
func (tx *Tx) replayable() bool {
	reads := tx.snapshot.reads
	return len(reads) <= maxSights && !slices.ContainsFunc(reads, func(read *wire.Span) bool { return len(read.End) > 0 })
}

// exposed reports whether a replay could follow, and the run has read without a lock some key that others want and that matters.
func (tx *Tx) exposed(matters func(key []byte) bool) bool {
	return tx.tentative && tx.replayable() && slices.ContainsFunc(tx.snapshot.reads, func(read *wire.Span) bool {
		key := read.Start
		return !hasKey(tx.locked, key) && (hasKey(tx.skipped, key) || tx.db.crowded.has(key) && matters(key))
	})
}

// finish notes that the run has come to its commit, and reports whether that is better left to a replay.
func (tx *Tx) finish() bool {
	tx.finished, tx.earlyKey = true, tx.early.GetKey()
	tx.rehearsed = tx.early == nil && tx.exposed(func(key []byte) bool { return tx.writes.find(key) >= 0 })
	if tx.rehearsed {
		tx.had, tx.locked = tx.locked, nil
		tx.unlockAside(tx.lockOwner, tx.had)
	}
	return tx.rehearsed
}
