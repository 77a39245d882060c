package txn

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Births tells most new transactions from resent ones without a look at the stored outcomes. For each of
// a few classes of IDs it keeps the latest birth among those that have an outcome, so it errs only towards
// looking.
type Births struct{ latest [32]hlc.Timestamp }

// AddAll notes that any transaction born at or before ts may have an outcome.
func (b *Births) AddAll(ts hlc.Timestamp) {
	for i := range b.latest {
		b.latest[i] = max(b.latest[i], ts)
	}
}

// Add notes that a transaction, or one of its attempts, has an outcome.
func (b *Births) Add(id *wire.TxnID) {
	class := &b.latest[id.Nonce%uint64(len(b.latest))]
	*class = max(*class, id.Born)
}

// Unseen reports whether the transaction surely has none. That is never so for a caller's own ID.
func (b *Births) Unseen(id *wire.TxnID) bool {
	return id.Born > b.latest[id.Nonce%uint64(len(b.latest))]
}

// Latest returns the latest birth of all.
func (b *Births) Latest() hlc.Timestamp { return slices.Max(b.latest[:]) }
