package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/route"
)

// unlockTimeout bounds the wait to give back locks, which would also end by themselves.
const unlockTimeout = time.Second

// Tx is a serializable transaction. Its writes stay in the client until Commit, and its reads see
// them on top of one snapshot. Goroutines that share it must take turns: see [Tx.InTurn].
type Tx struct {
	turn sync.Mutex
	// loops counts the scans whose bodies are running, out of turn.
	loops int

	db       *DB
	ctx      context.Context
	readOnly bool
	// managed says that Commit is not what ends it, and that it knows of its earlier runs.
	managed bool
	// byHand says that its program may retry it, and first is the key that it read first.
	byHand bool
	first  string

	snapshot snapshot
	writes   writeSet
	// adds says that some of the writes may be adds.
	adds bool
	id   *wire.TxnID

	lockOwner uint64
	locked    [][]byte
	// scanned has a key from each page that a scan or a lookup has locked.
	scanned [][]byte
	// urgent is set once others are known to queue for one of the transaction's locks.
	urgent bool
	claim  wire.Claim
	// contested is the keys that an earlier run has shown to need locks.
	contested *contested
	renewal   *renewal

	mayReadEarly bool
	// early is what the transaction's only read saw, while that is not known to have committed.
	early *wire.Condition
	// counters have room in the state that it saw.
	counters [][]byte
	// spoilt says why that can no longer be shown. Nothing that the run did may then come to light.
	spoilt error
	// batch is set while the client's other transactions on that read's key wait for this one.
	batch   *batch
	company *company

	rehearsal
	// script is set if the run is a replay.
	script *script
	// lostOn is the key on which its commit conflicted, if that is known.
	lostOn []byte

	// err fails every further call. It is set by a conflict, by a refused write, since the others
	// must not commit without it, and by the transaction's end.
	err error

	// Room for a typical transaction, so that its lists need no allocation.
	readRoom   [2]*wire.Span
	writeRoom  [4]*wire.Write
	lockedRoom [2][]byte
}

var (
	errEnded   = api.Errorf(api.Code_INVALID, "the transaction has ended")
	errManaged = api.Errorf(api.Code_INVALID, "do not call Commit inside Update or View: return nil, and they commit")
)

// Begin starts a transaction, all of whose calls run under ctx. It sends nothing.
func (db *DB) Begin(ctx context.Context) *Tx {
	tx := &Tx{db: db, ctx: ctx}
	tx.snapshot.run = db.router.Run()
	tx.snapshot.reads, tx.writes.list, tx.locked = tx.readRoom[:0], tx.writeRoom[:0], tx.lockedRoom[:0]
	return tx
}

// Get returns a key's value. An absent key is NOT_FOUND, and counts as read all the same.
func (tx *Tx) Get(key []byte) (*wire.Row, error) { return tx.get(key, false, true) }

// Value is Get without the row's timestamp, so that it may be early in a replay (X8).
func (tx *Tx) Value(key []byte) ([]byte, error) {
	row, err := tx.get(key, false, false)
	return row.GetValue(), err
}

// GetForUpdate is Get for a key that is about to be written. It first queues for the key's lock at
// the holder, so that transactions on a hot key take turns instead of conflicting.
func (tx *Tx) GetForUpdate(key []byte) (*wire.Row, error) { return tx.get(key, !tx.readOnly, true) }

func (tx *Tx) get(key []byte, lock, timed bool) (*wire.Row, error) {
	if tx.err != nil {
		return nil, tx.err
	}
	if err := checkKey(key); err != nil {
		return nil, err
	}
	if i := tx.writes.find(key); i >= 0 {
		return liveOr(tx.written(i, lock))
	}
	return liveOr(tx.fetch(key, lock, timed))
}

func liveOr(row *wire.Row, err error) (*wire.Row, error) {
	if err != nil {
		return nil, err
	}
	return live(row)
}

// fetch reads a key in the snapshot. An absent one gives a deleted row.
func (tx *Tx) fetch(key []byte, lock, timed bool) (*wire.Row, error) {
	tx.opensWith(key)
	tx.timed = tx.timed || timed
	if row := tx.staged(key, timed); row != nil {
		return row, nil
	}
	if err := tx.readsOn(); err != nil {
		return nil, err
	}
	lock = lock && !tx.skips(key) || tx.queuesFor(key)
	if lock {
		tx.willLock(key)
	}
	read := &wire.Span{Start: key}
	resp, _, err := tx.read(read, tx.uncertainUntil(read, lock) == 0, func(at, uncertainUntil hlc.Timestamp) *wire.Request {
		return tx.getRequest(key, at, uncertainUntil, lock)
	})
	if err != nil {
		if lock {
			return nil, tx.lockFailed(err)
		}
		return nil, err
	}
	tx.snapshot.reads = append(tx.snapshot.reads, read)
	if lock {
		tx.heardOfLock(key, resp)
	}
	return rowOf(key, resp), nil
}

// ownLocks gives the transaction its standing in the queues for locks.
func (tx *Tx) ownLocks() {
	if tx.lockOwner == 0 {
		tx.lockOwner = nonce()
	}
	if tx.claim.Since == 0 {
		tx.claim.Since = tx.db.router.Time()
	}
}

func (tx *Tx) willLock(key []byte) {
	tx.ownLocks()
	tx.claim.Several = tx.claim.Several || len(tx.locked) > 0 && !bytes.Equal(tx.locked[0], key)
	tx.locked = append(tx.locked, key)
	tx.renewal.add(tx.lockOwner, key)
}

// lockFailed takes the error of the last locking read.
func (tx *Tx) lockFailed(err error) error {
	if api.HasCode(err, api.Code_OVERLOADED) {
		// An unlock would add to the load, for a lock that was hardly taken and would end by itself.
		tx.locked = tx.locked[:len(tx.locked)-1]
	}
	return err
}

// uncertainUntil is zero for a read that the snapshot is fresh for. A lock is no use on a stale value, so a
// locking read is never certain.
func (tx *Tx) uncertainUntil(read *wire.Span, lock bool) hlc.Timestamp {
	if !lock && tx.snapshot.isFresh(read) {
		return 0
	}
	return hlc.Max
}

func (tx *Tx) getRequest(key []byte, at, uncertainUntil hlc.Timestamp, lock bool) *wire.Request {
	req := getRequest(key, at, uncertainUntil)
	req.InTxn = at != 0
	return tx.own(req, lock)
}

// begun reports whether this run or an earlier one has read, after which overload fails it no more (P10).
func (tx *Tx) begun() bool { return tx.snapshot.at != 0 || tx.claim.Conflicts > 0 }

// own makes a get the transaction's.
func (tx *Tx) own(req *wire.Request, lock bool) *wire.Request {
	req.Run = tx.snapshot.stamp()
	if req.Urgent, req.Begun = tx.urgent, tx.begun(); lock {
		req.Get.LockOwner, req.Get.Claim = tx.lockOwner, &tx.claim
		if tx.tentative && tx.claim.Several {
			req.Get.Holds = wire.TopRank
		}
	}
	return req
}

// Put sets a key's value.
func (tx *Tx) Put(key, value []byte) error { return tx.write(&wire.Write{Key: key, Value: value}) }

// Delete removes a key, whether or not it exists.
func (tx *Tx) Delete(key []byte) error {
	return tx.write(&wire.Write{Key: key, Kind: wire.Write_DELETE})
}

func (tx *Tx) write(w *wire.Write) error {
	switch {
	case tx.err != nil:
	case tx.readOnly:
		tx.err = api.Errorf(api.Code_INVALID, "the transaction is read-only; use Update to write")
	default:
		tx.err = tx.writes.set(w)
	}
	return tx.err
}

// ReadTimestamp returns the timestamp at which all reads so far hold, or zero before the first.
// A later read may raise it.
func (tx *Tx) ReadTimestamp() hlc.Timestamp {
	if tx.err == nil {
		tx.timed = true
	}
	if tx.early != nil {
		_ = tx.confirm() // The next call fails with its error.
	}
	return tx.snapshot.at
}

// ID returns the transaction's ID for [DB.Status]. It has none, and this is empty, until it writes.
func (tx *Tx) ID() string {
	if len(tx.writes.list) == 0 {
		return ""
	}
	return tx.db.shownID("", tx.txnID())
}

func (tx *Tx) txnID() *wire.TxnID {
	switch {
	case tx.id != nil:
	case tx.early != nil:
		tx.id = tx.db.newID(tx.early.Key)
	case tx.script != nil && tx.writes.find(tx.script.hottest().key) >= 0:
		tx.id = tx.db.newID(tx.script.hottest().key)
	default:
		tx.id = tx.db.newID(tx.db.anchor(&wire.Txn{Reads: tx.snapshot.reads, Writes: tx.writes.list}, tx.locked))
	}
	return tx.id
}

// Commit ends the transaction and returns its timestamp. One that wrote nothing commits at its read
// timestamp, and sends no more than its unlocks. Inside Update or View, it fails the transaction instead.
func (tx *Tx) Commit() (hlc.Timestamp, error) {
	if tx.managed {
		tx.err = cmp.Or(tx.err, error(errManaged))
		return 0, tx.err
	}
	return tx.commit()
}

func (tx *Tx) commit() (hlc.Timestamp, error) {
	defer tx.Rollback()
	if tx.err != nil {
		return 0, tx.err
	}
	if len(tx.writes.list) == 0 {
		err := tx.confirm()
		return tx.snapshot.at, err
	}
	if tx.finish() {
		return 0, errRehearsed
	}
	tx.unshareRead()
	m := route.BorrowMessages()
	defer m.Release()
	txn := &m.Txn
	txn.ReadTimestamp, txn.Reads, txn.Writes, txn.LockOwner = tx.snapshot.at, tx.snapshot.compactReads(), tx.writes.list, tx.lockOwner
	if tx.early != nil {
		txn.Conditions = []*wire.Condition{tx.early}
	}
	if tx.claim.Since != 0 && txn.MayConflict() {
		txn.Claim = &tx.claim
	}
	id := tx.txnID()
	tx.handOver(id, txn)
	m.Commit.Id, m.Commit.Txn = id, txn
	resp, err := tx.db.commit(tx.ctx, "", &m.Commit, tx.snapshot.readIn(), tx.urgent)
	tx.had = tx.locked
	if tx.claim.Keep {
		if err != nil {
			tx.unlockAside(tx.lockOwner, tx.locked)
		}
		tx.lockOwner, tx.locked, tx.claim.Position, tx.claim.Keep = 0, nil, 0, false // The lock is another's now.
	}
	if api.HasCode(err, api.Code_OUTCOME_UNKNOWN) || api.HasCode(err, api.Code_TOO_OLD) {
		tx.early = nil // The run may have committed, so it must not be made again.
	}
	tx.lostOn = resp.GetHotKey()
	if api.HasCode(err, api.Code_CONFLICT) && tx.writes.find(tx.lostOn) >= 0 {
		tx.db.crowded.add(tx.lostOn)
	}
	if err != nil {
		err = tx.uncovered(nil, err)
		tx.noteLoss(err)
		return 0, err
	}
	tx.forgetUnwritten()
	if tx.locked, tx.scanned = nil, nil; tx.early != nil {
		tx.early, tx.snapshot.at = nil, resp.Timestamp-1
	}
	return resp.Timestamp, nil
}

// Rollback ends the transaction without applying it. After Commit it does nothing.
func (tx *Tx) Rollback() {
	tx.forgetUnwritten()
	tx.leaveBatch()
	tx.renewal.end()
	tx.err = errEnded
	tx.unlock()
}

// unlock gives back all the transaction's locks.
func (tx *Tx) unlock() {
	locked := slices.Concat(tx.locked, tx.scanned)
	tx.locked, tx.scanned = nil, nil
	if len(locked) == 0 {
		return
	}
	err := tx.db.unlock(tx.ctx, locked, &wire.Unlock{LockOwner: tx.lockOwner, Claim: &tx.claim}, tx.urgent)
	// Holders know a caller's deadline, but not that it has cancelled. Each such caller that stayed in a queue would
	// keep the key from all others for a lock's whole time (P10).
	if err != nil && errors.Is(tx.ctx.Err(), context.Canceled) {
		gone := &wire.Unlock{LockOwner: tx.lockOwner, Claim: tx.claim.CloneVT(), Gone: true}
		go tx.db.unlock(context.WithoutCancel(tx.ctx), locked, gone, tx.urgent) //nolint:errcheck // The locks also end by themselves.
	}
}

func (db *DB) unlock(ctx context.Context, locked [][]byte, unlock *wire.Unlock, urgent bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, unlockTimeout)
	defer cancel()
	locked = db.keepAtNode(ctx, locked, 0, unlock)
	return inParallel(ctx, len(locked), fanOut, func(ctx context.Context, i int) error {
		_, err := db.router.Do(ctx, &wire.Request{Key: locked[i], Urgent: urgent, Unlock: unlock})
		return err
	})
}
