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
// The run's commit then has the condition that the key holds that value. Whatever else the run does, be it
// to read on, to return or to panic, first confirms the read.
func (tx *Tx) ValueForUpdate(key []byte) ([]byte, error) {
	first := tx.snapshot.at == 0 && tx.early == nil && len(tx.locked) == 0
	if !tx.mayReadEarly || !first || tx.err != nil || checkKey(key) != nil || tx.writes.find(key) >= 0 {
		row, err := tx.GetForUpdate(key)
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
		if tx.batch, from = tx.db.batches.join(tx.ctx, key); from != nil {
			tx.lockOwner, tx.locked, tx.urgent = from.lockOwner, append(tx.locked, key), from.urgent
			tx.claim.Since, tx.claim.Position = from.since, from.position
			return tx.sawEarly(&wire.Row{Key: key, Value: from.write.Value, Deleted: from.write.Kind == wire.Write_DELETE}), nil
		}
	}
	tx.willLock(key)
	m.Request.Key, m.Request.Get, m.Get.Early = key, &m.Get, true
	tx.own(&m.Request, true)
	asked := time.Now()
	resp, err := tx.db.router.DoIn(tx.ctx, m)
	if err != nil {
		tx.leaveBatch()
		return nil, tx.lockFailed(err)
	}
	if tx.urgent = resp.Contended; tx.batch != nil {
		tx.db.batches.granted(tx.batch, asked, time.Duration(resp.QueuedUs)*time.Microsecond)
	}
	if resp.Early {
		return tx.sawEarly(rowOf(key, resp)), nil
	}
	tx.snapshot.at, tx.snapshot.reads = resp.Timestamp, append(tx.snapshot.reads, &wire.Span{Start: key})
	return rowOf(key, resp), nil
}

// sawEarly keeps a row for the commit's condition, and returns a copy that the caller may change.
func (tx *Tx) sawEarly(row *wire.Row) *wire.Row {
	tx.early = &wire.Condition{Key: row.Key, Value: row.Value, Absent: row.Deleted, Early: true}
	row.Value = bytes.Clone(row.Value)
	return row
}

// confirm makes an ordinary read of an early one, by reading its key again once all writes to it are durable.
// If the key then has another value, or cannot be read, the run is spoilt.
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
	req.Begun = true
	resp, err := tx.db.router.Do(tx.ctx, req)
	if err == nil {
		if row := rowOf(seen.Key, resp); row.Deleted != seen.Absent || !bytes.Equal(row.Value, seen.Value) {
			earlyRefuted.Hit()
			err = api.Errorf(api.Code_CONFLICT, "what the transaction read at key %q has not committed, or has changed since", keys.Bare(seen.Key))
		}
	}
	if err != nil {
		tx.err, tx.spoilt = err, err
		return err
	}
	earlyConfirmed.Hit()
	tx.snapshot.at, tx.snapshot.reads = resp.Timestamp, append(tx.snapshot.reads, &wire.Span{Start: seen.Key})
	return tx.err
}

// leaveBatch lets the client's other transactions on the key go on without this one.
func (tx *Tx) leaveBatch() {
	if b := tx.batch; b != nil {
		// The holder sees only one of them at a time, so it cannot tell how hot the key is.
		tx.batch, tx.urgent = nil, tx.urgent || tx.db.batches.crowded(b)
		tx.db.batches.leave(b, nil)
	}
}

// handOver gives the lock, and what this transaction is about to commit, to the next one of its batch.
func (tx *Tx) handOver(anchor []byte) {
	b := tx.batch
	if b == nil {
		return
	}
	i := tx.writes.find(b.key)
	if i < 0 || !bytes.Equal(anchor, b.key) || tx.writes.list[i].Kind == wire.Write_ADD || len(tx.writes.list[i].Value) > wire.MaxEarlyBytes {
		tx.leaveBatch()
		return
	}
	tx.batch = nil
	tx.claim.Keep = tx.db.batches.leave(b, &handover{
		write: tx.writes.list[i], lockOwner: tx.lockOwner, since: tx.claim.Since, position: tx.claim.Position + 1, urgent: tx.urgent,
	})
	if tx.claim.Keep {
		tx.locked = nil
	}
}
