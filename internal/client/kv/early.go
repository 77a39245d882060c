package kv

import (
	"bytes"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/route"
)

var (
	earlyConfirmed = probe.New("early_read_confirmed")
	earlyRefuted   = probe.New("early_read_refuted")
)

// ValueForUpdate is GetForUpdate without the row's timestamp. As the first read of a run of Update, it is
// early: it may see a commit that is not yet durable, so that a hot key's turns hold no replication (X8).
//
// The run's commit then has the condition that the key holds that value, and that its writer has committed.
// Whatever else the run does, be it
// to read on, to return or to panic, first confirms the read.
func (tx *Tx) ValueForUpdate(key []byte) ([]byte, error) {
	first := tx.snapshot.at == 0 && tx.early == nil && len(tx.locked) == 0
	if !tx.mayReadEarly || !first || tx.err != nil || checkKey(key) != nil || tx.writes.find(key) >= 0 || tx.tentative && tx.prefersReplay(key, true) {
		row, err := tx.get(key, !tx.readOnly, false)
		return row.GetValue(), err
	}
	m := route.BorrowMessages()
	defer m.Release()
	row, err := tx.readEarly(key, m)
	if err == nil {
		row, err = live(row)
	}
	return row.GetValue(), err
}

func (tx *Tx) readEarly(key []byte, m *route.Messages) (*wire.Row, error) {
	if tx.claim.Conflicts == 0 {
		var from *handover
		tx.batch, from = tx.db.batches.join(tx.ctx, key, nil)
		if from != nil {
			return tx.takeOver(key, from), nil
		}
	}
	tx.willLock(key)
	m.Request.Key, m.Request.Get, m.Get.Early = key, &m.Get, true
	tx.own(&m.Request, true).Urgent = tx.asksAtOnce(key)
	asked := time.Now()
	resp, err := tx.db.router.DoIn(tx.ctx, m)
	if err != nil {
		tx.leaveBatch()
		return nil, tx.lockFailed(err)
	}
	tx.heardOfLock(key, resp)
	if tx.batch != nil {
		tx.db.batches.granted(tx.batch, asked, time.Duration(resp.QueuedUs)*time.Microsecond)
	}
	if resp.Early {
		return tx.sawEarly(rowOf(key, resp), resp.Source, resp.Counters), nil
	}
	tx.snapshot.at, tx.snapshot.reads = resp.Timestamp, append(tx.snapshot.reads, &wire.Span{Start: key})
	return rowOf(key, resp), nil
}

// asksAtOnce reports whether the request for a lock is urgent. A hot key's would otherwise go by a relay, if the client uses those,
// and the way back from the holder is part of the key's turn. A client has only one such request for each key, which is its batch's.
func (tx *Tx) asksAtOnce(key []byte) bool {
	return tx.urgent || tx.batch != nil && tx.db.crowded.find(key).heat >= steadyHeat
}

// takeOver takes a key's lock and row from the last transaction of a batch.
func (tx *Tx) takeOver(key []byte, from *handover) *wire.Row {
	tx.lockOwner, tx.locked, tx.urgent = from.lockOwner, append(tx.locked, key), tx.urgent || from.urgent
	tx.claim.Since, tx.claim.Position, tx.company = from.since, from.position, from.company
	return tx.sawEarly(&wire.Row{Key: key, Value: from.write.Value, Deleted: from.write.Kind == wire.Write_DELETE}, from.source, from.counters)
}

// sawEarly keeps a row for the commit's condition, and returns a copy that the caller may change.
func (tx *Tx) sawEarly(row *wire.Row, source *wire.Source, counters [][]byte) *wire.Row {
	tx.counters = counters
	tx.early = &wire.Condition{Key: row.Key, Value: row.Value, Absent: row.Deleted, Early: true, Source: source}
	row.Value = bytes.Clone(row.Value)
	return row
}

// confirm makes an ordinary read of an early one, by reading its key again once all writes to it are durable.
// If the key then has another value, or cannot be read, or the other reads no longer hold, the run is spoilt.
func (tx *Tx) confirm() error {
	tx.leaveBatch()
	seen := tx.early
	if seen == nil {
		return tx.err
	}
	if tx.early = nil; len(tx.locked) == 0 { // The function has ended the transaction itself.
		tx.willLock(seen.Key)
	}
	req := tx.getRequest(seen.Key, 0, 0, true)
	req.Begun, req.Get.Holds = true, 0
	resp, err := tx.db.router.Do(tx.ctx, req)
	if err == nil {
		err = tx.checkSeen(seen, rowOf(seen.Key, resp))
	}
	if s := &tx.snapshot; err == nil && resp.Timestamp < s.at { // Another holder has the key now, whose clock is behind.
		err = tx.uncovered(nil, tx.refresh(tx.ctx, &wire.Span{Start: seen.Key}, &wire.Refresh{From: resp.Timestamp, To: s.at}))
	} else if err == nil {
		err = tx.uncovered(nil, tx.moveUp(resp.Timestamp))
	}
	if err != nil {
		tx.err, tx.spoilt = err, err
		return err
	}
	earlyConfirmed.Hit()
	tx.snapshot.reads = append(tx.snapshot.reads, &wire.Span{Start: seen.Key})
	return tx.err
}

// checkSeen returns a conflict unless the write that an early read saw has committed, and is what the key now holds.
func (tx *Tx) checkSeen(seen *wire.Condition, now *wire.Row) error {
	at := seen.Source.GetTimestamp()
	holds := now.Deleted == seen.Absent && bytes.Equal(now.Value, seen.Value) && (at == 0 || at == now.Timestamp)
	if id := seen.SourceID(); holds && id != nil {
		_, err := tx.db.router.Do(tx.ctx, &wire.Request{Key: id.Anchor, Settle: &wire.Settle{Id: id}})
		if holds = err == nil; !holds && !api.HasCode(err, api.Code_NOT_FOUND) && !api.HasCode(err, api.Code_ABORTED) && !api.HasCode(err, api.Code_TOO_OLD) {
			return err
		}
	}
	if !holds {
		earlyRefuted.Hit()
		return api.Errorf(api.Code_CONFLICT, "what the transaction read at key %q has not committed, or has changed since", keys.Bare(seen.Key))
	}
	return nil
}

// leaveBatch lets the client's other transactions on the key go on without this one.
func (tx *Tx) leaveBatch() {
	if tx.batch != nil {
		tx.db.batches.leave(tx.endTurn(), nil)
	}
	tx.dismiss()
}

// endTurn returns the batch that the transaction is about to leave.
func (tx *Tx) endTurn() *batch {
	b := tx.batch
	// The holder sees only one of them at a time, so it cannot tell how hot the key is.
	tx.batch, tx.urgent = nil, tx.urgent || tx.db.batches.crowded(b)
	return b
}

// handOver gives the lock, and what this transaction is about to commit, to the next one of its batch.
func (tx *Tx) handOver(id *wire.TxnID, txn *wire.Txn) {
	b := tx.batch
	if b == nil {
		return
	}
	i := tx.writes.find(b.key)
	counters := tx.countersLeft(txn)
	mayFailToAdd := counters == nil && !txn.AddsOnlyTo(nil)
	if i < 0 || !bytes.Equal(id.Anchor, b.key) || mayFailToAdd || len(tx.writes.list[i].Value) > wire.MaxEarlyBytes {
		tx.leaveBatch()
		return
	}
	if c := tx.company; c != nil && !c.roomy && !txn.AddsOnlyTo(nil) {
		clear(c.guests) // They have read other keys in a later state, where those counters may have no room.
	}
	tx.claim.Keep = tx.offer(tx.writes.list[i], id.Source(), counters, tx.claim.Position+1)
}

// countersLeft returns the counters that have room in some state where all the commit's reads hold, and still do after it (X8).
func (tx *Tx) countersLeft(txn *wire.Txn) [][]byte {
	readsAgree := len(txn.Reads) == 0 || tx.company != nil && tx.company.roomy
	if tx.early == nil || !readsAgree || !txn.KeepsRoomIn(tx.counters) {
		return nil
	}
	return tx.counters
}

// passOn is handOver for a transaction that cannot use the lock which it has got for its batch.
func (tx *Tx) passOn(row *wire.Row, read *wire.Response) {
	if unchanged := (&wire.Write{Value: row.Value}); tx.batch != nil && len(row.Value) <= wire.MaxEarlyBytes {
		if row.Deleted {
			unchanged.Kind = wire.Write_DELETE
		}
		tx.offer(unchanged, read.Source, read.Counters, 0)
	}
}

// offer ends the transaction's turn in its batch, and reports whether the next one has taken the lock.
func (tx *Tx) offer(write *wire.Write, source *wire.Source, counters [][]byte, position uint32) (taken bool) {
	b := tx.endTurn()
	tx.company.exclude(&tx.writes)
	taken = tx.db.batches.leave(b, &handover{
		write: write, source: source, counters: counters,
		lockOwner: tx.lockOwner, since: tx.claim.Since, position: position, urgent: tx.urgent, company: tx.company,
	})
	if taken {
		tx.company = nil
		tx.forgetLock(b.key)
	}
	tx.dismiss()
	return taken
}
