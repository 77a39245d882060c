package wire

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Parts share a counter only within these bounds, so that no choice of them overflows it in any order.
const (
	MaxSharers     = 1 << 12
	MaxSharedDelta = 1 << 49
	MaxSharedSum   = 1 << 62
)

// MayShare reports whether the write is an add that need not have its key to itself.
func (w *Write) MayShare() bool {
	return w.Commutes && w.Kind == Write_ADD && -MaxSharedDelta < w.Delta && w.Delta < MaxSharedDelta
}

// AddsOnlyTo reports whether each of the transaction's adds may be shared, and goes to one of the counters.
func (t *Txn) AddsOnlyTo(counters [][]byte) bool {
	return !slices.ContainsFunc(t.Writes, func(w *Write) bool {
		return w.Kind == Write_ADD && !(w.MayShare() && slices.ContainsFunc(counters, func(key []byte) bool { return bytes.Equal(key, w.Key) }))
	})
}

// KeepsRoomIn reports whether the transaction adds only to the counters, and writes them in no other way.
func (t *Txn) KeepsRoomIn(counters [][]byte) bool {
	return len(counters) > 0 && t.AddsOnlyTo(counters) && !slices.ContainsFunc(t.Writes, func(w *Write) bool {
		return w.Kind != Write_ADD && slices.ContainsFunc(counters, func(counter []byte) bool { return bytes.Equal(w.Key, counter) })
	})
}

// Plus returns the value of a counter after an add.
func (r *Row) Plus(delta int64) ([]byte, error) {
	var old int64
	if !r.Deleted {
		var err error
		if old, err = strconv.ParseInt(string(r.Value), 10, 64); err != nil {
			return nil, api.Errorf(api.Code_INVALID, "key %q does not hold a decimal 64-bit integer", keys.Bare(r.Key))
		}
	}
	sum := old + delta
	if (sum > old) != (delta > 0) {
		return nil, api.Errorf(api.Code_INVALID, "adding %d to key %q overflows 64 bits", delta, keys.Bare(r.Key))
	}
	return strconv.AppendInt(nil, sum, 10), nil
}
