package kv

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Scan yields a span's live rows, with the writes that the transaction made before the loop began.
// If it stops early, by its limit or by a break, only the keys that it passed count as read.
func (tx *Tx) Scan(s span.Span, o ScanOptions) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		tx.opensWith(s.Start)
		c, err := newCursor(s, o)
		c.ofPresent = true // A transaction that writes nothing would not conflict with the rows of a restore (I10).
		err = cmp.Or(tx.confirm(), err, tx.sumIn(s))
		scan := txScan{tx: tx, cursor: c, written: tx.writes.ahead(&c)}
		for err == nil && !scan.done() {
			err = scan.next(yield)
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

type txScan struct {
	cursor
	tx *Tx
	// written is the transaction's own writes that lie ahead.
	written []*wire.Row
	// fresh is how far the last holder that picked a timestamp knew it to be fresh.
	fresh span.Span
}

// next reads and yields one page.
func (s *txScan) next(yield func(*wire.Row, error) bool) error {
	resp, err := s.fetch()
	if err != nil {
		return err
	}
	covered := s.pass(resp)
	// The loop's body may read, and so move the snapshot up. Rows that are fetched but not yet
	// yielded must be checked then too, so the whole page counts as read until the scan stops.
	read := wire.NewSpan(covered)
	s.tx.snapshot.reads = append(s.tx.snapshot.reads, read)
	for _, row := range s.overlay(resp.Rows, covered) {
		if s.tx.err != nil {
			return s.tx.err
		}
		key := bytes.Clone(row.Key) // The caller may change the row.
		s.left--
		if !yield(row, nil) {
			s.left = 0
		}
		if s.left > 0 {
			continue
		}
		s.stopAt(read, key)
		break
	}
	return nil
}

// stopAt cuts a page's read down to what the loop has passed, unless another goroutine has ended the transaction meanwhile.
func (s *txScan) stopAt(read *wire.Span, key []byte) {
	switch {
	case s.tx.err != nil:
	case s.reverse:
		read.Start = key
	default:
		read.End = span.Next(key)
	}
}

// locks reports whether the transaction keeps others from writing what it scans (X10).
func (s *txScan) locks() bool { return s.tx.locksAll() }

func (s *txScan) pageRequest(at, uncertainUntil hlc.Timestamp) *wire.Request {
	req := s.request(at, uncertainUntil)
	req.InTxn, req.Run = at != 0, s.tx.snapshot.stamp()
	if tx := s.tx; s.locks() {
		tx.ownLocks()
		req.Scan.LockOwner, req.Scan.Claim, tx.claim.Several = tx.lockOwner, &tx.claim, true
		// The lock must be given back even if no page comes.
		if key := s.nextKey(); len(tx.scanned) == 0 || !bytes.Equal(key, tx.scanned[len(tx.scanned)-1]) {
			tx.scanned = append(tx.scanned, key)
			tx.renewal.add(tx.lockOwner, key)
		}
	}
	return req
}

// nextKey returns a key in the range of the next page. Going backwards that is the last that a key could be.
func (s *txScan) nextKey() []byte {
	key := s.rest.Start
	if s.reverse {
		end := s.rest.End[:min(len(s.rest.End), 1+api.MaxKeyBytes)]
		last := len(end) - 1
		if key = end[:last]; end[last] > 0 {
			key = slices.Concat(key, []byte{end[last] - 1}, bytes.Repeat([]byte{0xff}, api.MaxKeyBytes-last))
		}
	}
	if len(keys.Bare(key)) == 0 { // No request may name the empty key.
		return span.Next(key)
	}
	return key
}

func (s *txScan) fetch() (*wire.Response, error) {
	for s.tx.err == nil {
		wanted := wire.NewSpan(s.rest)
		s.begun = s.tx.begun()
		// A lock is no use on stale rows, so a locking scan is never certain.
		knownFresh := s.fresh.Overlaps(s.rest) && !s.locks()
		resp, bound, err := s.tx.read(wanted, knownFresh || s.tx.snapshot.isFresh(wanted) && !s.locks(), s.pageRequest)
		if err != nil {
			return nil, err
		}
		if bound != nil {
			s.fresh, knownFresh = s.upTo(bound), true
		}
		if ahead := s.cursor; !knownFresh || s.fresh.Covers(ahead.pass(resp)) {
			return resp, nil
		}
		s.fresh = span.Span{} // The range has grown past what its holder knew to be fresh.
	}
	return nil, s.tx.err
}

// overlay returns the live rows of a page once the transaction's own writes are laid over it.
func (s *txScan) overlay(stored []*wire.Row, covered span.Span) []*wire.Row {
	n := 0
	for n < len(s.written) && covered.Contains(s.written[n].Key) {
		n++
	}
	if n == 0 {
		return stored
	}
	rows := slices.Concat(s.written[:n], stored)
	s.written = s.written[n:]
	slices.SortStableFunc(rows, func(a, b *wire.Row) int { return s.compare(a.Key, b.Key) })
	rows = slices.CompactFunc(rows, func(a, b *wire.Row) bool { return bytes.Equal(a.Key, b.Key) })
	return slices.DeleteFunc(rows, (*wire.Row).GetDeleted)
}
