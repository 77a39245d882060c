package mvcc

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// Damage is the tree's.
func (e *Engine) Damage() *table.Damage { return e.db.Damage() }

// LatestDamage is the tree's.
func (e *Engine) LatestDamage() *table.Damage { return e.db.LatestDamage() }

// Scrub is the tree's.
func (e *Engine) Scrub(ctx context.Context, period func() time.Duration) { e.db.Scrub(ctx, period) }

// Scrubbed is the tree's.
func (e *Engine) Scrubbed() lsm.ScrubProgress { return e.db.Scrubbed() }

// MetDamage reports whether an error comes of a damaged table. Other errors with that code may be the same on every replica.
func (e *Engine) MetDamage(err error) bool {
	return e.LatestDamage() != nil && api.HasCode(err, api.Code_DAMAGED)
}

// Assess is the tree's. It reports whether the damage is confined: it ends once the spans that are Unreadable have been replaced.
// A bad block that has locals is not, nor one that reaches from one kind of entries into another, and so may have any range's.
func (e *Engine) Assess() (confined bool, err error) {
	err = diskError("assessing the damage", e.db.Assess())
	return !slices.ContainsFunc(e.db.Lost(), func(lost span.Span) bool { return storedBeside(lost, lsm.Everything).Empty() }), err
}

// Unreadable reports whether Assess has found confined damage among the records and versions of s. It reads no file.
func (e *Engine) Unreadable(s span.Span) bool { return len(e.unreadableSpans(s)) > 0 }

// unreadableSpans returns those of the stored spans of s that have such damage.
func (e *Engine) unreadableSpans(s span.Span) (stored []span.Span) {
	for _, lost := range e.db.Lost() {
		if own := storedBeside(lost, s); own.Overlaps(lost) {
			stored = append(stored, own)
		}
	}
	return stored
}

// storedBeside returns where the keys in s have entries of the same kind as some stored keys, if those are of one kind.
func storedBeside(stored, s span.Span) span.Span {
	within := func(prefix []byte) bool {
		return bytes.HasPrefix(stored.Start, prefix) && bytes.HasPrefix(stored.End, prefix)
	}
	switch {
	case within([]byte{versionSpace}):
		return versionBounds(s)
	case within([]byte{recordSpace}) && len(stored.Start) >= recordPrefix && within(stored.Start[:recordPrefix]):
		return recordBounds(recordKind(stored.Start), s)
	}
	return span.Span{}
}
