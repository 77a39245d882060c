package txn

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// This file has the rule by which parts share a counter (X13).

// slots is the number of classes into which timestamps fall, by their last bits.
const slots = 1 << 14

func slotOf(anchor []byte) hlc.Timestamp { return hlc.Timestamp(wire.KeyHash(anchor) % slots) }

// InSlot returns the first timestamp from ts on that lies in an anchor's slot. It is 16 µs later at most.
func InSlot(anchor []byte, ts hlc.Timestamp) hlc.Timestamp { return ts + (slotOf(anchor)-ts)%slots }

// OrderTime is how long after a commit every clock has passed it: its timestamp may be ahead of its anchor's clock, and that of another.
const OrderTime = 2 * hlc.MaxOffset

// Share has the plan share those of its counters that it may.
func (p *Plan) Share() {
	p.Adds = nil
	for _, w := range p.Txn.Writes {
		if w.MayShare() {
			p.Adds = append(p.Adds, &command.Version{Key: w.Key, Value: strconv.AppendInt(nil, w.Delta, 10)})
		}
	}
	slices.SortFunc(p.Adds, func(a, b *command.Version) int { return bytes.Compare(a.Key, b.Key) })
	p.addsIn = addsIn(p.Anchor, p.Guarded(), p.Writes, p.Adds)
}

// addsIn returns one more than the anchor's slot if a part does nothing but add, and otherwise zero. Hundreds of such
// parts may share a key, and each new one is compared with all.
func addsIn(anchor []byte, reads []*wire.Span, writes, adds []*command.Version) uint16 {
	if len(adds) == 0 || len(adds) < len(writes) || len(reads) > 0 {
		return 0
	}
	return uint16(slotOf(anchor)) + 1
}

// Guarded returns the reads that no other transaction may change: all but those of shared counters.
func (p *Plan) Guarded() []*wire.Span { return p.Reads[:len(p.Reads)-len(p.Adds)] }

// NearOverflow reports, after Run, whether a counter is too large to be shared.
func (p *Plan) NearOverflow() bool {
	return slices.ContainsFunc(p.Adds, func(add *command.Version) bool { return p.nearOverflow(add.Key) })
}

func (p *Plan) nearOverflow(counter []byte) bool {
	sum := number(find(p.Writes, counter, nil))
	return sum <= -wire.MaxSharedSum || sum >= wire.MaxSharedSum
}

// number reads digits that this package has written.
func number(v *command.Version) int64 {
	n, _ := strconv.ParseInt(string(v.Value), 10, 64)
	return n
}

// admitsAdds is admits where either has shared counters. Anchors of different slots never pick the same timestamp.
func (in *Intent) admitsAdds(p *Plan, oneAnchor bool) bool {
	if !oneAnchor && slotOf(p.Anchor) == slotOf(in.Part.Id.GetAnchor()) {
		return false
	}
	return !slices.ContainsFunc(p.Writes, func(w *command.Version) bool {
		adds, other := find(p.Adds, w.Key, nil) != nil, find(in.Part.Adds, w.Key, nil) != nil
		return (adds != other || !adds && !oneAnchor) && find(in.Writes, w.Key, nil) != nil
	})
}

// Shared reports whether parts share a counter to which p could add beside them.
func (t *Table) Shared(p *Plan) bool {
	return t.parts > 0 && slices.ContainsFunc(p.Txn.Writes, func(w *wire.Write) bool {
		if !w.MayShare() {
			return false
		}
		in := t.PreparedWriter(w.Key, nil, anyTime)
		return in != nil && find(in.Part.Adds, w.Key, nil) != nil
	})
}

// Resolved returns, for each counter of a committed part that no other comes [Table.Before], the version that the last
// of those is writing. It is nil where that has been stored.
func (t *Table) Resolved(part *Intent) []*wire.Row {
	rows := make([]*wire.Row, len(part.Part.Adds))
	for i, add := range part.Part.Adds {
		rows[i] = t.Written(add.Key, anyTime)
	}
	return rows
}

// Sum gives a part's counters their values, from the version that each has just before the commit.
func (in *Intent) Sum(before []*wire.Row) {
	for i, add := range in.Part.Adds {
		// Only a range that has lost history can have a value to which this cannot be added. The sum of the vote then stays.
		if sum, err := before[i].Plus(number(add)); err == nil {
			find(in.Writes, add.Key, nil).Value = sum
		}
	}
}
