package kv

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A transaction that keeps losing locks what its lookups read (X10). The node that reads a page locks the entries, so that no row
// enters the result. The transaction then locks the rows as it would any others, since a row can leave without touching its entry.

var errBadHeld = api.Errorf(api.Code_INVALID, "the names of a lookup's locks must be sent back as they came")

// locksAll reports whether the transaction has lost so often that it keeps others from writing anything that it reads.
func (tx *Tx) locksAll() bool { return tx.contested != nil && tx.contested.all }

// noteLock takes the answer to a scan of some entries.
func (p *pager) noteLock(s span.Span, resp *wire.Response) {
	key := s.Start
	if p.reverse && bytes.Compare(resp.Bound, key) > 0 {
		key = resp.Bound
	}
	if p.owner != 0 && !bytes.Equal(resp.Bound, p.heldBound) {
		p.held, p.heldBound = append(p.held, key), resp.Bound
	}
}

// lockRows locks a page's rows. If any has changed by then, it reads the page again, which may bring others in their place.
func (l *txLookup) lockRows(page *wire.IndexPage) (_ *wire.IndexPage, err error) {
	locked := map[string]bool{}
	for range lookupMoves {
		var wanted [][]byte
		for _, row := range page.Rows {
			if !locked[string(row.Key)] {
				locked[string(row.Key)], wanted = true, append(wanted, bytes.Clone(row.Key))
			}
		}
		if len(wanted) == 0 {
			break
		}
		if err := l.tx.lockKeys(wanted); err != nil || l.tx.snapshot.at == page.Timestamp {
			return page, err
		}
		page, err = l.readPage()
		if err != nil {
			break
		}
	}
	return page, err
}

// keepAtNode has a node renew or release the locks on entries, which a client cannot reach. It returns the other keys.
func (db *DB) keepAtNode(ctx context.Context, locked [][]byte, renews uint64, unlock *wire.Unlock) (others [][]byte) {
	if db.Indexes != nil || !slices.ContainsFunc(locked, keys.IsEntry) {
		return locked
	}
	req := &wire.KeepLookups{Renews: renews, Unlock: unlock.CloneVT()}
	for _, key := range locked {
		if keys.IsEntry(key) {
			req.Held = append(req.Held, key)
		} else {
			others = append(others, key)
		}
	}
	// The locks also end by themselves, and a lost one costs a run at most. So the other keys do not wait for this.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unlockTimeout)
	go func() {
		defer cancel()
		_ = db.atAnyNode(ctx, func(ctx context.Context, node wire.LookupsClient) error {
			_, err := node.Keep(ctx, req)
			return err
		})
	}()
	return others
}

// KeepLookups is a node's end of that.
func (db *DB) KeepLookups(ctx context.Context, req *wire.KeepLookups) error {
	if (req.Renews == 0) == (req.Unlock == nil) {
		return errBadHeld
	}
	for _, key := range req.Held {
		if err := db.checkLookedUp(ctx, &wire.Span{Start: key}, false); err != nil {
			return err
		}
	}
	if req.Unlock != nil {
		return db.unlock(ctx, req.Held, req.Unlock, false)
	}
	slices.SortFunc(req.Held, bytes.Compare)
	db.renewLocks(ctx, req.Renews, req.Held)
	return nil
}

// heldEntries returns the keys of the locks that [DB.Lock] has named as texts.
func (db *DB) heldEntries(ctx context.Context, texts []string) (held [][]byte, _ error) {
	for _, text := range texts {
		key, ok := fromText(nil, text)
		if !ok || !keys.IsEntry(key) {
			return nil, errBadHeld
		}
		if err := db.checkLookedUp(ctx, &wire.Span{Start: key}, false); err != nil {
			return nil, err
		}
		held = append(held, key)
	}
	return held, nil
}

// lockLookup goes on until the locks' names would fill a page, since the answer lists them all.
func (tx *Tx) lockLookup(req *api.LookupRequest) error {
	q, err := queryOf(req)
	if err != nil {
		return err
	}
	const lockBytes = 64 // What a lock takes beside its key.
	size := 0
	for row, err := range tx.Lookup(q) {
		if err != nil {
			return err
		}
		size += len(row.Key) + lockBytes
		if size > LookupPageBytes {
			break
		}
	}
	return nil
}
