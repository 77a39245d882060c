package kv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Lock takes, renews or releases locks for a run whose caller keeps the transaction itself (X10).
func (db *DB) Lock(ctx context.Context, req *api.LockRequest) (*api.LockResponse, error) {
	if err := checkLock(req); err != nil {
		return nil, err
	}
	named := slices.Concat(req.Keys, req.Renew, req.Release)
	for i, bare := range named {
		named[i] = keys.User(bare)
		if err := checkKey(named[i]); err != nil {
			return nil, err
		}
	}
	entries, err := db.heldEntries(ctx, slices.Concat(req.RenewLookups, req.ReleaseLookups))
	if err != nil {
		return nil, err
	}
	named = append(named, entries...)
	reads, err := db.readsBeforeLock(ctx, req)
	if err != nil {
		return nil, err
	}
	readIn, err := db.router.ParseStamp(req.Stamp, req.ReadTimestamp)
	if err != nil {
		return nil, err
	}
	tx := db.Begin(ctx)
	if req.ReadTimestamp != 0 {
		tx.snapshot.run = readIn
	}
	tx.managed, tx.lockOwner, tx.contested = true, req.Owner.Id, &contested{all: true}
	setClaim(&tx.claim, req.Owner)
	tx.snapshot.at, tx.snapshot.reads = req.ReadTimestamp, reads
	switch {
	case renews(req):
		slices.SortFunc(named, bytes.Compare)
		db.renewLocks(ctx, tx.lockOwner, named)
		return &api.LockResponse{}, nil
	case releases(req):
		tx.locked = named
		tx.Rollback()
		return &api.LockResponse{}, nil
	case req.Scan != nil:
		err = tx.lockScan(req.Scan)
	case req.Lookup != nil:
		err = tx.lockLookup(req.Lookup)
	default:
		err = tx.inOneRun(func() error { return tx.lockKeys(named) })
	}
	if err != nil {
		tx.Rollback()
		return nil, err
	}
	resp := &api.LockResponse{ReadTimestamp: tx.snapshot.at, Stamp: db.router.Stamp(tx.snapshot.run)}
	for _, key := range slices.Concat(tx.locked, tx.scanned) {
		if keys.IsEntry(key) {
			resp.HeldLookups = append(resp.HeldLookups, db.toText(nil, key))
		} else {
			resp.Held = append(resp.Held, keys.Bare(key))
		}
	}
	return resp, nil
}

func renews(req *api.LockRequest) bool   { return len(req.Renew)+len(req.RenewLookups) > 0 }
func releases(req *api.LockRequest) bool { return len(req.Release)+len(req.ReleaseLookups) > 0 }

// readsBeforeLock returns what the run has read so far.
func (db *DB) readsBeforeLock(ctx context.Context, req *api.LockRequest) ([]*wire.Span, error) {
	if (req.Lookup != nil || len(req.ReadLookups) > 0) && !db.locksLookups() {
		return nil, protocol.LockedLookups.Require("a lock with a lookup", protocol.V7)
	}
	reads, err := taggedReads(req.ReadKeys, req.ReadSpans)
	if err != nil {
		return nil, err
	}
	txn := &wire.Txn{ReadTimestamp: req.ReadTimestamp, Reads: reads}
	err = db.addLookups(ctx, txn, req.ReadLookups, true)
	return txn.Reads, err
}

func (db *DB) locksLookups() bool {
	return db.Indexes != nil && db.Indexes.AllHave(protocol.LockedLookups)
}

// lockKeys is GetManyForUpdate without the values, for which the node may have no room.
func (tx *Tx) lockKeys(wanted [][]byte) error {
	tx.db.losers.excuse(wanted)
	if err := tx.queueAlone(wanted); err != nil {
		return err
	}
	spans := make([]span.Span, len(wanted))
	for i, key := range wanted {
		tx.willLock(key)
		spans[i] = span.Span{Start: key, End: span.Next(key)}
	}
	var changed atomic.Bool
	err := inParallel(tx.ctx, len(wanted), fanOut, func(ctx context.Context, i int) error {
		newer, err := tx.lockKey(ctx, wanted[i])
		if newer {
			changed.Store(true)
		}
		return err
	})
	if err != nil || tx.snapshot.at != 0 && !changed.Load() {
		return err
	}
	at, err := tx.db.observe(tx.ctx, true, spans...)
	if err != nil {
		return err
	}
	return tx.moveUp(max(at, tx.snapshot.at))
}

// lockKey waits for a key's lock, and reports whether the key has a version above the snapshot.
func (tx *Tx) lockKey(ctx context.Context, key []byte) (newer bool, _ error) {
	req := tx.getRequest(key, tx.snapshot.at, hlc.Max, true)
	// Those who wait for the locks that it has may have used up the credit.
	req.Get.Room, req.Urgent = 1, tx.claim.Several && tx.db.crowded.has(tx.locked[0])
	resp, err := tx.db.router.Do(ctx, req)
	tx.db.crowded.noteLock(key, resp)
	if errors.As(err, new(wire.WantsRoom)) {
		return false, nil
	}
	return resp.GetUncertain(), err
}

func (tx *Tx) lockScan(req *api.ScanRequest) error {
	for _, err := range tx.Scan(keys.UserSpan(req.Span.GetFrom(), req.Span.GetTo()), ScanOptions{Limit: int(req.Limit), Reverse: req.Reverse}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func setClaim(claim *wire.Claim, owner *api.LockOwner) {
	claim.Since, claim.Conflicts, claim.Several = owner.Since, owner.Conflicts, owner.Several
}

func checkOwner(owner *api.LockOwner) error {
	if owner.GetId() == 0 || owner.GetSince() == 0 {
		return api.Errorf(api.Code_INVALID, "a lock's owner needs an id and a since, neither of them zero")
	}
	return nil
}

func checkLock(req *api.LockRequest) error {
	asked := 0
	for _, given := range []bool{len(req.Keys) > 0, req.Scan != nil, req.Lookup != nil, renews(req), releases(req)} {
		if given {
			asked++
		}
	}
	switch {
	case asked != 1:
		return api.Errorf(api.Code_INVALID, "give exactly one of keys, scan, lookup, renew and release")
	case req.Scan.GetAsOf() != 0:
		return api.Errorf(api.Code_INVALID, "a scan that is locked takes no as_of; give read_timestamp")
	case req.Lookup.GetAsOf() != 0 || len(req.Lookup.GetPending()) > 0:
		return api.Errorf(api.Code_INVALID, "a lookup that is locked takes no as_of and no pending writes")
	case req.ReadTimestamp == 0 && len(req.ReadKeys)+len(req.ReadSpans)+len(req.ReadLookups) > 0:
		return errUnpairedReads
	}
	return checkOwner(req.Owner)
}
