package ledger

import (
	"context"
)

// Share is one process's part in a run of several. The zero value is the whole run.
//
// Every process sends requests for all shipments. The record is dealt out in blocks of shipments, and a process
// sends a [Note] of each request to the one that keeps its block. See [Ledger.Confer].
type Share struct {
	Index, Of uint32
	// Pool returns what all the processes give it. They call it in step, once in each audit: the
	// index has rows of everyone's shipments.
	Pool func(ctx context.Context, mine []Move) ([]Move, error)
}

// Move says that a shipment is in another depot than it was loaded in.
type Move struct {
	Shipment uint32
	Depot    uint16
}

// deal sizes the blocks, and the record of this share's.
func (l *Ledger) deal() {
	l.share, l.block = l.config.Share, shipmentsPerPiece
	if l.share.Of = max(l.share.Of, 1); l.share.Of > 1 {
		// Every share has several blocks.
		l.block = min(l.block, max(l.config.Shipments/l.share.Of/4, 1))
		l.mail = newMail(l.share.Of)
	}
	l.record.slots = make([]slot, (l.config.Shipments/l.block/l.share.Of+1)*l.block)
}

// keeper returns the share that keeps a shipment's record.
func (l *Ledger) keeper(shipment uint32) uint32 { return shipment / l.block % l.share.Of }

func (l *Ledger) owns(shipment uint32) bool { return l.keeper(shipment) == l.share.Index }

// history returns the record of one of this share's shipments.
func (l *Ledger) history(shipment uint32) history {
	return l.record.history(shipment/l.block/l.share.Of*l.block + shipment%l.block)
}

// written yields, in order, this share's shipments that have had a commit.
func (l *Ledger) written(yield func(uint32, history) bool) {
	for i := range uint32(len(l.record.slots)) {
		h := l.record.history(i)
		if h.version() > 0 && !yield((i/l.block*l.share.Of+l.share.Index)*l.block+i%l.block, h) {
			return
		}
	}
}

// part returns this share's equal part of [0, n).
func (l *Ledger) part(n uint32) (first, end uint32) {
	cut := func(i uint32) uint32 { return uint32(uint64(n) * uint64(i) / uint64(l.share.Of)) }
	return cut(l.share.Index), cut(l.share.Index + 1)
}
