package ledger

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	shipmentsPerPiece = 4096
	// piecesAtOnce is for a lone process. A share's pieces are small, so it works on four times as many.
	piecesAtOnce = 32
)

// piece is a key span, and the rows that the record says it holds, in key order.
type piece struct {
	from, to []byte
	rows     iter.Seq[stamp]
}

// indexPieces returns this share's pieces of the index, one for each depot. The moves are in order.
func (l *Ledger) indexPieces(moves []Move) (pieces []piece) {
	if l.config.Mix.HeadersOnly {
		return nil
	}
	var mine [depots]bool
	for depot := l.share.Index; depot < depots; depot += l.share.Of {
		mine[depot] = true
	}
	var index [depots][]uint32
	for shipment := range l.config.Shipments {
		depot := l.loader(shipment).depot
		if len(moves) > 0 && moves[0].Shipment == shipment {
			depot, moves = moves[0].Depot, moves[1:]
		}
		if mine[depot] {
			index[depot] = append(index[depot], shipment)
		}
	}
	for depot := uint16(l.share.Index); depot < depots; depot += uint16(l.share.Of) {
		p := piece{from: l.depotKey(nil, depot), to: l.depotKey(nil, depot+1), rows: func(yield func(stamp) bool) {
			for _, shipment := range index[depot] {
				if !yield(indexRow(shipment, depot)) {
					return
				}
			}
		}}
		if depot == 0 {
			p.from = []byte(l.prefix)
		}
		if depot == depots-1 {
			p.to = l.shipmentKey(nil, 0)
		}
		pieces = append(pieces, p)
	}
	return pieces
}

// moves returns, in order, the shipments of all shares that are in another depot at a timestamp.
func (l *Ledger) moves(ctx context.Context, timestamp uint64) (moves []Move, err error) {
	for shipment, h := range l.written {
		commits, _ := h.asOf(timestamp)
		if depot := l.lastWriter(shipment, commits).depot; depot != l.loader(shipment).depot {
			moves = append(moves, Move{Shipment: shipment, Depot: depot})
		}
	}
	if l.share.Of > 1 {
		moves, err = l.share.Pool(ctx, moves)
		slices.SortFunc(moves, func(a, b Move) int { return cmp.Compare(a.Shipment, b.Shipment) })
	}
	return moves, err
}

// blockPiece returns the piece with one block of shipments.
func (l *Ledger) blockPiece(block uint32, timestamp uint64) piece {
	first, end := block*l.block, min((block+1)*l.block, l.config.Shipments)
	p := piece{from: l.shipmentKey(nil, first), to: l.shipmentKey(nil, end), rows: func(yield func(stamp) bool) {
		for shipment := first; shipment < end && l.shipmentRows(shipment, l.history(shipment), timestamp, yield); {
			shipment++
		}
	}}
	if first == 0 && l.config.Mix.HeadersOnly {
		p.from = []byte(l.prefix)
	}
	if end == l.config.Shipments {
		p.to = l.end()
	}
	return p
}

func (l *Ledger) lastWriter(shipment uint32, commits []commit) writer {
	if len(commits) == 0 {
		return l.loader(shipment)
	}
	return commits[len(commits)-1].writer
}

// shipmentRows yields one shipment's rows, and returns false if yield did.
func (l *Ledger) shipmentRows(shipment uint32, h history, timestamp uint64, yield func(stamp) bool) bool {
	commits, purged := h.asOf(timestamp)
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

// eachPiece works on this share's pieces of the state at a timestamp, several at a time and from all
// over the key space. The pieces of all shares tile the run's key span.
func (l *Ledger) eachPiece(ctx context.Context, timestamp uint64, moves []Move, work func(context.Context, piece) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(4*runtime.GOMAXPROCS(0), piecesAtOnce) * min(int(l.share.Of), 4))
	if l.narrowTo == 0 {
		for _, p := range l.indexPieces(moves) {
			group.Go(func() error { return work(groupCtx, p) })
		}
	}
	blocks := (l.config.Shipments + l.block - 1) / l.block
	for i := uint32(0); i < blocks && groupCtx.Err() == nil; i++ {
		if block := scramble(i, blocks, l.seed); l.owns(block*l.block) && block >= l.narrowFrom && block < cmp.Or(l.narrowTo, blocks) {
			group.Go(func() error { return work(groupCtx, l.blockPiece(block, timestamp)) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// NarrowToImports has later audits cover only the blocks of shipments that the imports land among, and
// returns their keys.
func (l *Ledger) NarrowToImports() (from, to []byte) {
	l.narrowFrom, l.narrowTo = l.importFrom/l.block, (l.importTo+l.block-1)/l.block
	return l.blockPiece(l.narrowFrom, 0).from, l.blockPiece(l.narrowTo-1, 0).to
}

// Audit compares every row of the store with the record, and returns how many rows it read.
func (l *Ledger) Audit(ctx context.Context) (int64, error) {
	return l.AuditAsOf(ctx, "the final scan", newestVersion, l.store.Scan)
}

// AuditAsOf compares every row that scan gives with the record as of a timestamp, and returns how
// many rows it read. Each difference is a violation that begins with name. Traffic must have stopped
// and been settled.
func (l *Ledger) AuditAsOf(ctx context.Context, name string, timestamp uint64, scan Scanner) (int64, error) {
	moves, err := l.moves(ctx, timestamp)
	if err != nil {
		return 0, err
	}
	var total atomic.Int64
	err = l.eachPiece(ctx, timestamp, moves, func(ctx context.Context, p piece) error {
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
