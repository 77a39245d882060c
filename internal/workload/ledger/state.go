package ledger

import (
	"bytes"
	"context"
	"iter"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	shipmentsPerPiece = 4096
	loadBatchRows     = 1000
)

// piece is a key span, and the rows that the record says it holds, in key order.
type piece struct {
	from, to []byte
	rows     iter.Seq[stamp]
}

// pieces tiles the run's whole key span with the state at a timestamp.
func (l *Ledger) pieces(timestamp uint64) []piece {
	var pieces []piece
	from := []byte(l.prefix)
	add := func(to []byte, rows iter.Seq[stamp]) {
		pieces = append(pieces, piece{from: from, to: to, rows: rows})
		from = to
	}
	for depot, shipments := range l.index(timestamp) {
		add(l.depotKey(nil, uint16(depot)+1), func(yield func(stamp) bool) {
			for _, shipment := range shipments {
				if !yield(indexRow(shipment, uint16(depot))) {
					return
				}
			}
		})
	}
	for first := uint32(0); first < l.config.Shipments; first += shipmentsPerPiece {
		end := min(first+shipmentsPerPiece, l.config.Shipments)
		add(l.shipmentKey(nil, end), func(yield func(stamp) bool) {
			for shipment := first; shipment < end && l.shipmentRows(shipment, timestamp, yield); {
				shipment++
			}
		})
	}
	pieces[len(pieces)-1].to = l.end()
	return pieces
}

// index returns each depot's shipments.
func (l *Ledger) index(timestamp uint64) [][]uint32 {
	if l.config.Mix.HeadersOnly {
		return nil
	}
	index := make([][]uint32, depots)
	for shipment := range l.config.Shipments {
		commits, _ := l.histories[shipment].Load().asOf(timestamp)
		depot := l.lastWriter(shipment, commits).depot
		index[depot] = append(index[depot], shipment)
	}
	return index
}

func (l *Ledger) lastWriter(shipment uint32, commits []commit) writer {
	if len(commits) == 0 {
		return l.loader(shipment)
	}
	return commits[len(commits)-1].writer
}

// shipmentRows yields one shipment's rows, and returns false if yield did.
func (l *Ledger) shipmentRows(shipment uint32, timestamp uint64, yield func(stamp) bool) bool {
	commits, purged := l.histories[shipment].Load().asOf(timestamp)
	for event := range l.firstEvents + uint32(len(commits)) {
		if event < purged && !l.survives(shipment, event) {
			continue
		}
		by := l.lastWriter(shipment, commits[:max(event+1, l.firstEvents)-l.firstEvents])
		if !yield(stamp{kindEvent, shipment, event, by}) {
			return false
		}
	}
	if !yield(stamp{kindHeader, shipment, uint32(len(commits)), l.lastWriter(shipment, commits)}) {
		return false
	}
	if at := l.imported.Load(); at == 0 || at > timestamp || shipment < l.importFrom || shipment >= l.importTo {
		return true
	}
	for number := range uint32(importedRows) {
		if !yield(stamp{kind: kindImported, shipment: shipment, number: number}) {
			return false
		}
	}
	return true
}

// eachPiece works on several pieces at a time, from all over the key space.
func (l *Ledger) eachPiece(ctx context.Context, timestamp uint64, work func(context.Context, piece) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(4*runtime.GOMAXPROCS(0), 32))
	pieces := l.pieces(timestamp)
	for i := range pieces {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(ctx, pieces[scramble(uint32(i), uint32(len(pieces)), l.seed)])
		})
	}
	return group.Wait()
}

// Load writes the first rows, and returns how many there are. Call it once, before anything else.
func (l *Ledger) Load(ctx context.Context) (int64, error) {
	var total atomic.Int64
	err := l.eachPiece(ctx, 0, func(ctx context.Context, p piece) error {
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

// Audit compares every row of the store with the record, and returns how many rows it read.
func (l *Ledger) Audit(ctx context.Context) (int64, error) {
	return l.AuditAsOf(ctx, "the final scan", newestVersion, l.store.Scan)
}

// AuditAsOf compares every row that scan gives with the record as of a timestamp, and returns how
// many rows it read. Each difference is a violation that begins with name. Traffic must have stopped
// and been settled.
func (l *Ledger) AuditAsOf(ctx context.Context, name string, timestamp uint64, scan Scanner) (int64, error) {
	var total atomic.Int64
	err := l.eachPiece(ctx, timestamp, func(ctx context.Context, p piece) error {
		next, stop := iter.Pull(p.rows)
		defer stop()
		c := comparison{Ledger: l, name: name, next: next}
		c.advance()
		if err := scan(ctx, p.from, p.to, c.compare); err != nil {
			return err
		}
		c.missAllBefore(p.to)
		total.Add(c.rows)
		return nil
	})
	return total.Load(), err
}

// comparison walks the expected rows beside the scanned ones.
type comparison struct {
	*Ledger
	name               string
	next               func() (stamp, bool)
	want               stamp
	more               bool
	wantKey, wantValue []byte
	rows               int64
}

func (c *comparison) advance() {
	if c.want, c.more = c.next(); c.more {
		c.wantKey = c.key(c.wantKey[:0], c.want)
	}
}

func (c *comparison) missAllBefore(key []byte) {
	for ; c.more && bytes.Compare(c.wantKey, key) < 0; c.advance() {
		c.Violatef("%s: %q is missing; it should hold %v", c.name, c.wantKey, c.want)
	}
}

func (c *comparison) compare(got Row) {
	c.rows++
	c.missAllBefore(got.Key)
	if !c.more || !bytes.Equal(c.wantKey, got.Key) {
		c.Violatef("%s: %q should not be there, or not again; it holds %s", c.name, got.Key, c.describe(got.Value))
		return
	}
	if c.wantValue = c.value(c.wantValue[:0], c.want); !bytes.Equal(c.wantValue, got.Value) {
		c.Violatef("%s: %q holds %s instead of %v", c.name, got.Key, c.describe(got.Value), c.want)
	}
	c.advance()
}
