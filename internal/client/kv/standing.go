package kv

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// A program that calls Begin again after a conflict does not say that this is a retry. As a newcomer it would join the end of
// each queue, and lose there as before. So a transaction that loses leaves its standing behind, and the next one that begins
// with the same read takes that up (X10). A wrong guess changes only who waits for whom.

const (
	// standingTime covers a program's pause before its retry.
	standingTime = 2 * time.Second
	maxStandings = 4096
	// From lockAllAfter conflicts on, a retry locks all that it reads.
	lockAllAfter = 3
)

var standingTakenUp = probe.New("retry_took_up_its_standing")

// standing is what Update would remember from one run to the next.
type standing struct {
	// caller is that of the transaction's context, which a retry often shares.
	caller    <-chan struct{}
	until     time.Time
	since     hlc.Timestamp
	conflicts uint32
	contested *contested
}

// standings has those that nobody has taken up, by the transaction's first read. The newest comes last.
type standings struct {
	count    atomic.Int32
	mu       sync.Mutex
	byFirst  map[string][]standing
	nextLook time.Time
}

func (ss *standings) leave(first string, s standing) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.count.Load() >= maxStandings {
		return
	}
	if ss.byFirst == nil {
		ss.byFirst = map[string][]standing{}
	}
	ss.byFirst[first] = append(ss.byFirst[first], s)
	ss.count.Add(1)
}

func (ss *standings) take(first string, caller <-chan struct{}) (s standing, found bool) {
	if ss.count.Load() == 0 {
		return s, false
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.expire(time.Now())
	left := ss.byFirst[first]
	if len(left) == 0 {
		return s, false
	}
	i := len(left) - 1
	for i > 0 && left[i].caller != caller {
		i--
	}
	if left[i].caller != caller {
		i = len(left) - 1
	}
	s = left[i]
	ss.keep(first, slices.Delete(left, i, i+1))
	return s, time.Now().Before(s.until)
}

// expire drops those whose programs have not come back. It looks once in a standingTime.
func (ss *standings) expire(now time.Time) {
	if now.Before(ss.nextLook) {
		return
	}
	ss.nextLook = now.Add(standingTime)
	for first, left := range ss.byFirst {
		ss.keep(first, slices.DeleteFunc(left, func(s standing) bool { return now.After(s.until) }))
	}
}

func (ss *standings) keep(first string, left []standing) {
	ss.count.Add(int32(len(left) - len(ss.byFirst[first]))) //nolint:gosec // At most maxStandings.
	if ss.byFirst[first] = left; len(left) == 0 {
		delete(ss.byFirst, first)
	}
}

// BeginByHand is Begin for a user's program, which may retry after a conflict.
func (db *DB) BeginByHand(ctx context.Context) *Tx {
	tx := db.Begin(ctx)
	tx.byHand = true
	return tx
}

// opensWith comes before each read, with its first key.
func (tx *Tx) opensWith(key []byte) {
	if !tx.byHand || tx.first != "" {
		return
	}
	tx.first = string(key)
	if s, found := tx.db.standings.take(tx.first, tx.ctx.Done()); found {
		standingTakenUp.Hit()
		tx.claim.Since, tx.claim.Conflicts, tx.contested = s.since, s.conflicts, s.contested
	}
}

// noteLoss takes the error of a call. After a conflict the transaction can only be rolled back, and its locks do not wait for that.
func (tx *Tx) noteLoss(err error) {
	if !tx.byHand || tx.first == "" || !mayRunAgain(err) {
		return
	}
	tx.ownLocks()
	s := standing{caller: tx.ctx.Done(), until: time.Now().Add(standingTime), since: tx.claim.Since, conflicts: tx.claim.Conflicts + 1}
	s.contested = &contested{keys: map[string]bool{}, all: s.conflicts >= lockAllAfter}
	if tx.contested != nil {
		maps.Copy(s.contested.keys, tx.contested.keys)
	}
	for _, w := range few(tx.writes.list) {
		s.contested.keys[string(w.Key)] = true
	}
	if changed := tx.snapshot.changed.Load(); changed != nil {
		s.contested.keys[string(changed.Start)] = true
	}
	if lost := tx.snapshot.lost; lost != nil && len(lost.End) == 0 {
		s.contested.keys[string(lost.Start)] = true
	}
	tx.db.standings.leave(tx.first, s)
	tx.byHand = false
	tx.unlockAside(tx.lockOwner, slices.Concat(tx.locked, tx.scanned))
	tx.locked, tx.scanned = nil, nil
}
