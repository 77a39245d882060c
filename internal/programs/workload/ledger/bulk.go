package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	importedRows   = 4  // for each shipment in the import's band
	skippedEvery   = 16 // one shipment in so many has its header in the import that commits
	purgeBatchRows = 256
	// mostAbortedRows is the largest import that the main job has.
	mostAbortedRows = 500_000_000
	// A purge waits out a busy store, which refuses it, for about a minute.
	purgeTries = 240
	purgePause = 250 * time.Millisecond
)

// indexRanges is how many ranges the depot index gets: about its share of the writes' bytes.
func (l *Ledger) indexRanges() int {
	if l.config.Mix.HeadersOnly {
		return 0
	}
	return max(l.config.Ranges/12, 1)
}

// indexBound returns the first key of the i-th range of the index. Depots are cut only if they are too few.
func (l *Ledger) indexBound(i int) []byte {
	ranges := l.indexRanges()
	depot, rest := uint16(i*depots/ranges), i*depots%ranges
	if ranges <= depots || rest == 0 {
		return l.depotKey(nil, depot)
	}
	return l.key(nil, indexRow(uint32(uint64(rest)*uint64(l.config.Shipments)/uint64(ranges)), depot))
}

// boundary returns the first shipment of the i-th range of shipments.
func (l *Ledger) boundary(i int) uint32 {
	return uint32(uint64(l.config.Shipments) * uint64(i) / uint64(l.config.Ranges-l.indexRanges()))
}

// SplitKeys returns the bounds of the run's ranges, in order, its first and last included.
func (l *Ledger) SplitKeys() [][]byte {
	var keys [][]byte
	for i := range l.indexRanges() {
		keys = append(keys, l.indexBound(i))
	}
	for i := range l.config.Ranges - l.indexRanges() {
		keys = append(keys, l.shipmentKey(nil, l.boundary(i)))
	}
	keys[0] = []byte(l.prefix)
	return append(keys, l.end())
}

// importBand returns the shipments of a sixth of the ranges, in the middle.
func (l *Ledger) importBand() (from, to uint32) {
	first := l.config.Ranges / 3
	return l.boundary(first), l.boundary(first + l.config.Ranges/6)
}

// AbortedImport returns, unsorted, the rows of an import that must never commit. Some are new, some
// have the keys of the later [Ledger.CommittedImport], and some replace live headers. Each share of a
// run has some of the rows, of both imports.
func (l *Ledger) AbortedImport() iter.Seq2[[]byte, []byte] {
	return l.importRows(mostAbortedRows, func(shipment, number uint32) Row {
		row := l.row(stamp{kind: kindAborted, shipment: shipment, number: 2 * number})
		if number == 0 && shipment%2 == 0 {
			row.Key = l.key(nil, stamp{kind: kindHeader, shipment: shipment})
		}
		return row
	})
}

// CommittedImport returns, unsorted, the rows of an import that must skip existing keys, and how many it
// must skip: some are headers, which the traffic keeps writing. Report its commit with [Ledger.Imported].
func (l *Ledger) CommittedImport() (rows iter.Seq2[[]byte, []byte], skipped uint64) {
	fresh := l.importRows(math.MaxUint32, func(shipment, number uint32) Row {
		return l.row(stamp{kind: kindImported, shipment: shipment, number: number})
	})
	return func(yield func(key, value []byte) bool) {
		for shipment := l.importFrom; shipment < l.importTo && l.share.Index == 0; shipment += skippedEvery {
			if !yield(l.key(nil, stamp{kind: kindHeader, shipment: shipment}), l.value(nil, stamp{kind: kindAborted, shipment: shipment})) {
				return
			}
		}
		fresh(yield)
	}, uint64(l.importTo-l.importFrom+skippedEvery-1) / skippedEvery
}

// Imported records when the rows of [Ledger.CommittedImport] appeared.
func (l *Ledger) Imported(timestamp uint64) { l.imported.Store(timestamp) }

// importRows returns this share's part of the band's rows, or of a random choice of so many.
func (l *Ledger) importRows(most uint32, build func(shipment, number uint32) Row) iter.Seq2[[]byte, []byte] {
	count := (l.importTo - l.importFrom) * importedRows
	first, end := l.part(min(count, most))
	return func(yield func(key, value []byte) bool) {
		for i := first; i < end; i++ {
			n := scramble(i, count, l.seed)
			if row := build(l.importFrom+n/importedRows, n%importedRows); !yield(row.Key, row.Value) {
				return
			}
		}
	}
}

// Purge deletes, key by key, nine in ten of the events that no timeline shows any more, and returns
// how many it deleted. Traffic may go on, but no other purge.
func (l *Ledger) Purge(ctx context.Context) (int, error) {
	var total atomic.Int64
	lanes, ctx := errgroup.WithContext(ctx)
	for lane := range l.purgeLanes() {
		lanes.Go(func() error {
			purged, err := l.purgeLane(ctx, lane)
			total.Add(int64(purged))
			return err
		})
	}
	err := lanes.Wait()
	return int(total.Load()), err
}

func (l *Ledger) purgeLanes() uint32 { return uint32(max(l.config.Purgers, 1)) }

// purgeLane takes whole blocks, so that a shipment's batches follow each other and a batch meets few ranges.
func (l *Ledger) purgeLane(ctx context.Context, lane uint32) (int, error) {
	var total int
	batch := purgeBatch{below: map[uint32]uint32{}}
	flush := func() error {
		total += len(batch.keys)
		err := l.purge(ctx, batch)
		batch = purgeBatch{below: map[uint32]uint32{}}
		return err
	}
	for shipment, h := range l.written {
		if shipment/l.block/l.share.Of%l.purgeLanes() != lane {
			continue
		}
		commits, purged := h.asOf(newestVersion)
		for event := purged; event+timelineEvents < l.firstEvents+uint32(len(commits)); event++ {
			if l.survives(shipment, event) {
				continue
			}
			if len(batch.keys) == purgeBatchRows {
				if err := flush(); err != nil {
					return 0, err
				}
			}
			batch.keys = append(batch.keys, l.key(nil, stamp{kind: kindEvent, shipment: shipment, number: event}))
			batch.below[shipment] = event + 1
		}
	}
	err := flush()
	return total, err
}

// purgeBatch is one transaction of a purge.
type purgeBatch struct {
	keys  [][]byte
	below map[uint32]uint32 // how far it takes each shipment's purge
}

func (l *Ledger) purge(ctx context.Context, batch purgeBatch) error {
	if len(batch.keys) == 0 {
		return nil
	}
	timestamp, err := l.deleteAll(ctx, batch.keys)
	if err != nil {
		return fmt.Errorf("purge old events: %w", err)
	}
	for shipment, below := range batch.below {
		l.history(shipment).recordPurge(purge{below: below, timestamp: timestamp})
	}
	return nil
}

// deleteAll deletes keys in one transaction, and tries again if that is known to have applied nothing.
func (l *Ledger) deleteAll(ctx context.Context, keys [][]byte) (uint64, error) {
	for try := 1; ; try++ {
		timestamp, err := l.store.Update(ctx, func(tx Txn) error {
			for _, key := range keys {
				if err := tx.Delete(key); err != nil {
					return err
				}
			}
			return nil
		})
		if unknown, ok := errors.AsType[*Unknown](err); ok {
			committed, timestamp, err := unknown.Settle(ctx)
			if err != nil || committed {
				return timestamp, err
			}
			continue
		}
		if err == nil || try >= purgeTries || ctx.Err() != nil {
			return timestamp, err
		}
		time.Sleep(purgePause)
	}
}
