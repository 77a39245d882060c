package maintenance

import (
	"context"
	"math/bits"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/placement/splitmerge"
)

// A write under an own ID needs the range of that ID, whatever its keys. So those IDs lie in about as many ranges as there are
// nodes, and the loss of one stops only its share of such writes.

// spreadOwnIDs halves the ranges of own IDs held here that have more than their share, and sends each new half to other stores.
// Balance would not: it counts all ranges alike. The bounds are pinned, so that they stay while the ranges are quiet.
func (k *Maintainer) spreadOwnIDs(ctx context.Context) {
	if k.NoLevelling {
		return
	}
	for _, u := range k.meter.pick(func(u *usage) bool { return u.Held && keys.IsTxn(u.desc().Start) && !u.History.Importing }) {
		d, places := u.desc(), k.Places()
		bound := ownIDsBound(d.Span(), places.Open())
		if bound == nil || !k.stillHeld(d) || !k.steady(d) {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, stepTimeout)
		err := k.Router.Cut(limited, bound, true)
		cancel()
		k.failed(ctx, "split", d, err)
		if err == nil {
			splitmerge.Scatter(ctx, k.Router, places, [][]byte{bound}, 0)
		}
	}
}

// ownIDsBound returns where to split a range of own IDs among so many stores, or nil. The number of shares is a power of two,
// so a larger cluster has all the bounds of a smaller one.
func ownIDsBound(s span.Span, stores int) []byte {
	if stores <= balance.Replicas {
		return nil // Each of them has every range.
	}
	share := max(keys.TxnPlaces>>bits.Len(uint(stores-1)), 1)
	first, last := keys.TxnPlace(s.Start)/share+1, (keys.TxnPlace(s.End)-1)/share
	if first > last {
		return nil
	}
	return keys.TxnAt((first + last) / 2 * share)
}
