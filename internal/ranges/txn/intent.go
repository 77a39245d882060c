package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Intent is a write that readers cannot find in the versioned data yet: a commit on its way through
// the log, or a prepared part.
type Intent struct {
	// Timestamp is the commit's or, for a part, the lowest at which it can commit.
	Timestamp hlc.Timestamp
	Writes    []*command.Version
	// Decides names the transaction whose outcome, or one of whose bars, comes with the commit.
	Decides *wire.TxnID
	// Everywhere has a commit's writes in all ranges, or is nil if those are not known.
	Everywhere []*command.Version
	// Counters are some that have room after a commit.
	Counters Proof

	Part *command.Part
	// Durable says that its command has applied, and Resolving that a part's removal is proposed.
	Durable, Resolving bool
	// Asking says that the holder is asking a part's anchor, and Writing that it waits for a committed part's turn.
	Asking, Writing bool
	// PiecesAsked says that a committed part's pieces are being resolved or have been, and PiecesWritten that they have.
	PiecesAsked, PiecesWritten bool
	// Came is the monotonic time at which the part was prepared or, beside hedged reads, the commit proposed. Due is when to ask
	// a part's anchor about it, if it is in anybody's way.
	Came, Due time.Duration
	// Inquired is when the anchor was last asked before that.
	Inquired time.Duration
	// Commit is the timestamp at which the part is known to have committed, or zero.
	Commit hlc.Timestamp

	// inWay says that some request has met it.
	inWay, wide   bool
	gone, changed Signal
	// slot is one more than its position in the table's list, or zero.
	slot   int
	addsIn uint16
}

// Gone returns a signal for when the intent leaves its table.
func (in *Intent) Gone() *Signal {
	in.inWay = true
	return &in.gone
}

// Changed returns a signal for the next call of [Table.Decide] or [Table.Resolve], or when the intent is gone.
func (in *Intent) Changed() *Signal {
	in.inWay = true
	return &in.changed
}

// Awaited reports whether the intent has been in any request's way.
func (in *Intent) Awaited() bool { return in.inWay }

// RemovalAwaited reports whether some call waits until the intent is gone.
func (in *Intent) RemovalAwaited() bool { return in.gone.awaited() }

// Within reports whether all keys of a part lie in bounds.
func (in *Intent) Within(bounds span.Span) bool {
	return bounds.Contains(in.Part.Key) && within(bounds, in.Part.Reads, in.Writes)
}

// Holds reports whether a part locks the very keys that p reads and writes. One that was divided does so with its pieces.
func (in *Intent) Holds(p *Plan) bool {
	if len(in.Part.Pieces) > 0 {
		return true
	}
	return slices.EqualFunc(in.Writes, p.Writes, func(a, b *command.Version) bool { return bytes.Equal(a.Key, b.Key) }) &&
		len(p.Reads) >= len(in.Part.Adds) &&
		slices.EqualFunc(in.Part.Reads, p.Reads[:len(p.Reads)-len(in.Part.Adds)], func(a, b *wire.Span) bool { return a.Span().Equal(b.Span()) })
}

func (in *Intent) blocks(p *Plan) bool {
	if in.Part == nil {
		return readsAny(p.Txn.Reads, in.Writes)
	}
	if in.Written() {
		return p.Txn.ReadTimestamp < in.Commit && readsAny(p.Txn.Reads, in.Writes)
	}
	if in.addsIn != 0 && p.addsIn != 0 && (in.addsIn != p.addsIn || in.hasAnchorOf(p)) {
		return false
	}
	return readsAny(p.Guarded(), in.Writes) || readsAny(in.Part.Reads, p.Writes) || shareKey(p.Writes, in.Writes) && !in.admits(p)
}

// Overwrites returns a key that the intent writes and p reads, or nil.
func (in *Intent) Overwrites(p *Plan) []byte {
	for _, read := range p.Reads {
		if w := find(in.Writes, read.Start, read.End); w != nil {
			return w.Key
		}
	}
	return nil
}

// admits reports whether p may be prepared beside a part whose keys it only writes. Commits under one anchor
// are decided by one range, so their timestamps differ (X9).
func (in *Intent) admits(p *Plan) bool {
	oneAnchor := in.hasAnchorOf(p)
	if len(p.Adds)+len(in.Part.Adds) == 0 {
		return oneAnchor
	}
	return in.admitsAdds(p, oneAnchor)
}

func (in *Intent) hasAnchorOf(p *Plan) bool {
	return p.Anchor != nil && bytes.Equal(p.Anchor, in.Part.Id.GetAnchor())
}
