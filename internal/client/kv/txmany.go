package kv

import (
	"cmp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// GetMany reads keys in parallel, and returns a row for each: a deleted one if it is absent.
func (tx *Tx) GetMany(wanted [][]byte) ([]*wire.Row, error) { return tx.getMany(wanted, false) }

// GetManyForUpdate is GetMany that takes each key's lock, as GetForUpdate does.
func (tx *Tx) GetManyForUpdate(wanted [][]byte) ([]*wire.Row, error) {
	return tx.getMany(wanted, !tx.readOnly)
}

// keyRead is one key of a GetMany, and the last answer about it.
type keyRead struct {
	span  *wire.Span
	place int
	lock  bool
	resp  *wire.Response
}

func (tx *Tx) getMany(wanted [][]byte, lock bool) ([]*wire.Row, error) {
	tx.timed = true
	if err := tx.readsOn(); err != nil {
		return nil, err
	}
	rows, reads := make([]*wire.Row, len(wanted)), make([]keyRead, 0, len(wanted))
	for place, key := range wanted {
		if err := checkKey(key); err != nil {
			return nil, err
		}
		tx.opensWith(key)
		if i := tx.writes.find(key); i >= 0 {
			var err error
			if rows[place], err = tx.written(i, lock); err != nil {
				return nil, err
			}
		} else {
			rows[place] = tx.staged(key, true)
			if rows[place] == nil {
				reads = append(reads, keyRead{span: &wire.Span{Start: key}, place: place, lock: lock || tx.queuesFor(key)})
			}
		}
	}
	if len(reads) == 0 {
		return rows, nil
	}
	s := &tx.snapshot
	err := tx.uncovered(reads[0].span, tx.inOneRun(func() error {
		for i := range reads {
			reads[i].resp = nil
		}
		return tx.readTogether(reads)
	}))
	if err != nil && !api.HasCode(err, api.Code_CONFLICT) {
		return nil, err
	}
	// After a conflict too, since the next run's snapshot should be fresh for all of them.
	for _, read := range reads {
		s.reads = append(s.reads, read.span)
	}
	if err != nil {
		refreshFailed.Hit()
		tx.err, s.lost = err, reads[0].span
		return nil, err
	}
	for _, read := range reads {
		rows[read.place] = rowOf(read.span.Start, read.resp)
	}
	return rows, nil
}

// readTogether is Tx.read for several keys. It takes one round trip unless one of them changes meanwhile.
func (tx *Tx) readTogether(reads []keyRead) error {
	s := &tx.snapshot
	var locks [][]byte
	for _, read := range reads {
		if read.lock {
			locks = append(locks, read.span.Start)
		}
	}
	skipped := false
	if len(locks) > 0 {
		skipped = tx.skips(locks...)
	}
	if skipped {
		for i := range reads {
			reads[i].lock = false
		}
		locks = nil
	}
	if err := tx.queueAlone(locks); err != nil {
		return err
	}
	for _, key := range locks {
		tx.willLock(key)
	}
	if s.at != 0 {
		if err := tx.readSome(reads, func(read keyRead) *wire.Request {
			return tx.getRequest(read.span.Start, s.at, tx.uncertainUntil(read.span, read.lock), read.lock)
		}); err != nil {
			return err
		}
	}
	var moved []*keyRead
	for i := range reads {
		if resp := reads[i].resp; resp == nil || resp.Uncertain {
			moved = append(moved, &reads[i])
		}
	}
	if err := tx.readSome(reads, func(read keyRead) *wire.Request {
		if !lacksRows(read.resp) {
			return nil
		}
		return tx.getRequest(read.span.Start, 0, 0, read.lock)
	}); err != nil {
		return err
	}
	// Each row holds from its own timestamp up to its read's. An absent key is known to be so only as far
	// back as its range's history goes.
	var earliestRead, newestRow hlc.Timestamp
	for _, read := range moved {
		earliestRead = min(cmp.Or(earliestRead, hlc.Max), read.resp.Timestamp)
		newestRow = max(newestRow, rowOf(nil, read.resp).Timestamp, read.resp.Oldest)
	}
	at := max(s.at, earliestRead, newestRow)
	if err := tx.readSome(reads, func(read keyRead) *wire.Request {
		if read.resp.Timestamp >= at {
			return nil
		}
		getManyReread.Hit()
		return tx.getRequest(read.span.Start, at, 0, false)
	}); err != nil {
		return err
	}
	return tx.moveUp(at)
}

// readSome sends, all at once, the requests that build makes, and keeps their answers.
func (tx *Tx) readSome(reads []keyRead, build func(keyRead) *wire.Request) error {
	var requests []*wire.Request
	var asked []*keyRead
	for i := range reads {
		if req := build(reads[i]); req != nil {
			requests, asked = append(requests, req), append(asked, &reads[i])
		}
	}
	responses, err := tx.db.doReads(tx.ctx, requests)
	for i, resp := range responses {
		asked[i].resp = resp
		if requests[i].Get.LockOwner != 0 && !lacksRows(resp) {
			tx.heardOfLock(asked[i].span.Start, resp)
		}
	}
	return err
}
