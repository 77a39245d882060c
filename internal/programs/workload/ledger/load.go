package ledger

import (
	"context"
	"iter"
	"sync/atomic"
)

const (
	loadBatchRows = 1000
	// shipmentsPerStretch comes to about 1 GB of rows.
	shipmentsPerStretch = 1 << 20
)

// Load writes this share's first rows, and returns how many there are. Call it once, before anything else.
func (l *Ledger) Load(ctx context.Context) (int64, error) {
	var total atomic.Int64
	err := l.eachPiece(ctx, 0, nil, func(ctx context.Context, p piece) error {
		var batch []Row
		for s := range p.rows {
			if len(batch) == loadBatchRows {
				if err := l.store.Load(ctx, batch); err != nil {
					return err
				}
				batch = batch[:0]
			}
			batch = append(batch, l.row(s))
			total.Add(1)
		}
		if len(batch) == 0 {
			return nil
		}
		return l.store.Load(ctx, batch)
	})
	return total.Load(), err
}

// Stretches returns this share's part of the first rows as sorted runs that overlap no others, for a
// store's bulk loader. It takes the place of [Ledger.Load]. A run reuses the memory that it yields.
func (l *Ledger) Stretches() (stretches []iter.Seq2[[]byte, []byte]) {
	add := func(rows iter.Seq[stamp]) {
		stretches = append(stretches, func(yield func(key, value []byte) bool) {
			var key, value []byte
			for s := range rows {
				if key, value = l.key(key[:0], s), l.value(value[:0], s); !yield(key, value) {
					return
				}
			}
		})
	}
	for _, p := range l.indexPieces(nil) {
		add(p.rows)
	}
	first, end := l.part(l.config.Shipments)
	// They are equal, since a loader may cut a small last one's ranges to spread its work.
	count := max((end-first+shipmentsPerStretch/2)/shipmentsPerStretch, 1)
	each := (end - first + count - 1) / count
	for from := first; from < end; from += each {
		add(func(yield func(stamp) bool) {
			for shipment := from; shipment < min(from+each, end) && l.shipmentRows(shipment, history{slot: &slot{}}, 0, yield); {
				shipment++
			}
		})
	}
	return stretches
}
