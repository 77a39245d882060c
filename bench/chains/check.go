package chains

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
)

// liveRow is a key and the batch that last put it.
type liveRow struct {
	shipment, slot int
	version        uint32
}

// state returns the rows of a part that were live at a time, in key order: those of each depot, and then the others.
func (h *history) state(part int, at waybill.Timestamp) (stretches [depots + 1][]liveRow) {
	from, to := h.Ledger.bounds(part)
	versions := make([]uint32, (to-from)*slots)
	for _, c := range h.Commits {
		if c.Batch.Part != part || c.At > at {
			continue
		}
		for _, w := range h.Ledger.writes(c.Batch) {
			version := &versions[(w.shipment-from)*slots+w.slot]
			*version = c.Batch.version()
			if w.deleted {
				*version = 0
			}
		}
	}
	for i, version := range versions {
		if stretch := &stretches[min(i%slots, depots)]; version != 0 {
			*stretch = append(*stretch, liveRow{from + i/slots, i % slots, version})
		}
	}
	return stretches
}

// check fails unless a restore into a prefix has reported the fingerprint of the record at its time. Unless db is nil,
// it also compares every row there. It returns the size of the keys and values.
func (h *history) check(ctx context.Context, db *waybill.DB, at waybill.Timestamp, prefix string, got waybill.Fingerprint) (size int, err error) {
	var mu sync.Mutex
	var whole fingerprint.Sum
	err = inParallel(ctx, h.Ledger.parts(), runtime.GOMAXPROCS(0), func(ctx context.Context, part int) error {
		from, to := h.Ledger.bounds(part)
		for slot, live := range h.state(part, at) {
			want := expected{ledger: h.Ledger, rest: live, prefix: prefix}
			if db != nil {
				bounds := waybill.Span{From: appendKey([]byte(prefix), from, slot), To: appendKey([]byte(prefix), to, slot)}
				if err := want.compare(ctx, db, bounds); err != nil {
					return fmt.Errorf("the restore to %d: %w", at, err)
				}
			}
			for want.next() {
				continue
			}
			mu.Lock()
			whole.Merge(want.sum)
			size += want.size
			mu.Unlock()
		}
		return nil
	})
	if want := (waybill.Fingerprint{Rows: whole.Rows, Sum: whole.String()}); err == nil && got != want {
		err = fmt.Errorf("the restore to %d gave %v, not %v", at, got, want)
	}
	return size, err
}

// expected steps through rows of the record, and sums them up.
type expected struct {
	ledger     ledger
	rest       []liveRow
	prefix     string
	key, value []byte
	sum        fingerprint.Sum
	size       int
}

func (e *expected) next() bool {
	if len(e.rest) == 0 {
		return false
	}
	r := e.rest[0]
	e.key, e.value = appendKey(append(e.key[:0], e.prefix...), r.shipment, r.slot), e.ledger.appendValue(e.value[:0], r.shipment, r.slot, r.version)
	e.rest, e.size = e.rest[1:], e.size+len(e.key)+len(e.value)
	e.sum.Add(e.key, e.value)
	return true
}

func (e *expected) compare(ctx context.Context, db *waybill.DB, bounds waybill.Span) error {
	for row, err := range db.Scan(ctx, bounds) {
		if err != nil {
			return err
		}
		if !e.next() || !bytes.Equal(row.Key, e.key) || !bytes.Equal(row.Value, e.value) {
			return fmt.Errorf("it is wrong at the key %q", row.Key)
		}
	}
	if e.next() {
		return fmt.Errorf("it lacks the key %q", e.key)
	}
	return nil
}
