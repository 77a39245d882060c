package kv

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
)

const (
	// maxReplays bounds those of one Update. Later runs take their locks by age, so that none starves (X10).
	maxReplays = 8
	// maxSights bounds the keys of a replay. Holders look no closer at a commit that reads and writes more.
	maxSights = 32
	// maxClimbs is how often one replay may find that it takes its locks in the wrong order.
	maxClimbs = 4
	// From firstHeat on, a key's lock is too often taken to be left until the hottest key's turn has begun.
	firstHeat = 16
	// slowReplay is how long a function may take, and still be replayed again. It is half of what a lock lasts.
	slowReplay = 50 * time.Millisecond
)

var (
	replayed     = probe.New("txn_replayed")
	replayMissed = probe.New("replay_found_a_key_changed")
)

var errUnstaged = api.Errorf(api.Code_CONFLICT, "the transaction's keys changed while it took their locks")

// script is the keys that a function is expected to read. A replay reads them all before the function runs (X14).
type script struct {
	sights []sight
	// durable says that none may be read early.
	durable bool
}

// sight is one key of a script, and the row that the replay found.
type sight struct {
	key []byte
	// lock says that it is locked, and first that this comes before the hottest key's lock, since it may take a wait.
	lock, first bool
	rank        uint64
	row         *wire.Row
	// The row is known to hold from since to until.
	since, until hlc.Timestamp
}

func (s *sight) take(resp *wire.Response) {
	s.row = rowOf(s.key, resp)
	s.since, s.until = max(s.row.Timestamp, resp.Oldest), resp.Timestamp
}

// nextScript returns the script for the run after this one, or nil. At first it locks only what the function locks or writes:
// many may read a key that seldom changes, and should not all take turns.
func (tx *Tx) nextScript() *script {
	if tx.snapshot.lost != nil || !tx.replayable() {
		return nil
	}
	if !tx.finished {
		for i := 0; tx.script != nil && i < len(tx.script.sights); i++ {
			tx.script.sights[i].lock = true
		}
		return tx.script
	}
	next, locks := &script{durable: tx.timed || tx.script != nil && tx.script.durable}, false
	add := func(key []byte, lock bool) {
		if key != nil && next.find(key) == nil {
			lock = lock || tx.writes.find(key) >= 0 || hasKey(tx.had, key) || hasKey(tx.skipped, key)
			next.sights, locks = append(next.sights, sight{key: key, lock: lock}), locks || lock
		}
	}
	add(tx.earlyKey, true)
	for _, read := range tx.snapshot.reads {
		add(read.Start, tx.script != nil && bytes.Equal(read.Start, tx.lostOn))
	}
	// A run that had the only lock that it needs goes on by age, which works off a backlog in order.
	lacked := func(s sight) bool { return s.lock && (len(tx.had) == 0 || !bytes.Equal(s.key, tx.had[0])) }
	if !locks || tx.script == nil && !slices.ContainsFunc(next.sights, lacked) {
		return nil
	}
	return next
}

func (s *script) find(key []byte) *sight {
	for i := 0; s != nil && i < len(s.sights); i++ {
		if bytes.Equal(s.sights[i].key, key) {
			return &s.sights[i]
		}
	}
	return nil
}

// hottest returns the key whose lock is taken last.
func (s *script) hottest() *sight { return &s.sights[len(s.sights)-1] }

// stage locks and reads a script's keys, so that the function finds them all at hand, in one state.
func (tx *Tx) stage(s *script) error {
	replayed.Hit()
	tx.script = s
	for range maxClimbs {
		for i := range s.sights {
			sight := &s.sights[i]
			sight.row = nil
			if sight.lock {
				heat := tx.db.crowded.find(sight.key).heat
				sight.rank, sight.first = wire.Rank(sight.key, heat), sight.first || heat >= firstHeat
			}
		}
		slices.SortFunc(s.sights, func(a, b sight) int { return cmp.Compare(a.rank, b.rank) })
		if reached, err := tx.climb(); reached || err != nil {
			return tx.uncovered(nil, err)
		}
		tx.leaveBatch()
		tx.unlock()
		tx.lockOwner, tx.claim.Several = 0, false // A copy of an unlock may yet arrive.
	}
	return errUnstaged
}

// climb takes the locks of the contended keys from cool to hot, so that the hottest is held for the shortest time.
// It reports false if it is refused one, or has learnt meanwhile that another key is the hottest.
func (tx *Tx) climb() (bool, error) {
	var holds uint64
	for i := range len(tx.script.sights) - 1 {
		if s := &tx.script.sights[i]; s.first {
			resp, err := tx.lockSight(s, &wire.Get{Holds: holds, Climbs: true})
			if err != nil || resp.Unlocked {
				return false, err
			}
			// Nobody can read that key early, so each wait for a batch would be a wait for its whole queue.
			holds, tx.urgent = max(holds, wire.Rank(s.key, resp.Heat)), true
			if tx.db.crowded.rank(s.key) > tx.db.crowded.rank(tx.script.hottest().key) {
				return false, nil
			}
		}
	}
	return tx.lockHottest(holds)
}

func (tx *Tx) lockSight(s *sight, get *wire.Get) (*wire.Response, error) {
	tx.willLock(s.key)
	get.LockOwner, get.Claim = tx.lockOwner, &tx.claim
	resp, err := tx.db.router.Do(tx.ctx, &wire.Request{Key: s.key, Get: get, Begun: true, Urgent: tx.asksAtOnce(s.key)})
	if err != nil {
		return nil, tx.lockFailed(err)
	}
	s.take(resp)
	tx.heardOfLock(s.key, resp)
	if len(tx.script.sights) > 1 {
		tx.db.crowded.noteCompany(s.key)
	}
	return resp, nil
}

// lockHottest reads the hottest key, early if it may, and then all others as of that read (X8). A replay that has no lock
// yet does so in a batch.
func (tx *Tx) lockHottest(holds uint64) (bool, error) {
	s, top := tx.script, tx.script.hottest()
	var own *guest
	if others := s.sights[:len(s.sights)-1]; len(others) > 0 {
		own = &guest{sights: slices.Clone(others)}
	}
	if !s.durable && holds == 0 {
		var from *handover
		tx.batch, from = tx.db.batches.join(tx.ctx, top.key, own)
		if from == turnedAway {
			tx.batch = nil
			s.missed()
			return false, nil
		} else if from != nil {
			top.row = tx.takeOver(top.key, from)
			tx.adopt(own)
			return true, nil
		}
	}
	guests, asked := tx.db.batches.guests(tx.batch, own), time.Now()
	resp, err := tx.lockSight(top, &wire.Get{Holds: holds, Early: !s.durable, Beside: besideAll(guests)})
	if err != nil || resp.Unlocked {
		return false, err
	}
	if err := tx.welcome(guests, resp); err != nil {
		return false, err
	}
	if tx.batch != nil {
		tx.db.batches.granted(tx.batch, asked, time.Duration(resp.QueuedUs)*time.Microsecond)
		tx.db.batches.turnAway(tx.batch, slices.DeleteFunc(guests, tx.company.admits))
	}
	switch {
	case !tx.company.admits(own):
		tx.passOn(top.row, resp)
		s.missed()
		return false, nil
	case resp.Early:
		top.row = tx.sawEarly(top.row, resp.Source, resp.Counters)
	default:
		tx.snapshot.at, tx.snapshot.reads = resp.Timestamp, append(tx.snapshot.reads, &wire.Span{Start: top.key})
	}
	tx.adopt(own)
	return true, nil
}

// missed notes that some key was busy or had changed when the hottest one's turn came.
func (s *script) missed() {
	replayMissed.Hit()
	for i := range s.sights {
		s.sights[i].first = s.sights[i].lock
	}
}

// adopt takes over what the company has read and locked for the replay.
func (tx *Tx) adopt(own *guest) {
	if own == nil {
		return
	}
	sights := tx.company.leave(own)
	copy(tx.script.sights, sights)
	for _, s := range sights {
		tx.snapshot.reads = append(tx.snapshot.reads, &wire.Span{Start: s.key})
		if s.lock && !s.first {
			tx.willLock(s.key)
		}
	}
	tx.snapshot.at = tx.company.at
	if tx.early != nil {
		tx.early.Chain = tx.company.chain
	}
}

// staged returns a copy of the row that the replay has for a key, or nil. One that was read early has no timestamp.
func (tx *Tx) staged(key []byte, timed bool) *wire.Row {
	s := tx.script.find(key)
	if s == nil || timed && s.row.Timestamp == 0 && s == tx.script.hottest() && !tx.script.durable {
		return nil
	}
	return &wire.Row{Key: key, Value: bytes.Clone(s.row.Value), Timestamp: s.row.Timestamp, Deleted: s.row.Deleted}
}
