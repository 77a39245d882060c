package maintenance

import "github.com/tallowmere/waybill/internal/ranges/store"

// Usage returns the requests a second that a replica has served lately, whether or not it still has the lease,
// and its size. Both are zero for a moment after its bounds change.
func (k *Maintainer) Usage(r store.RangeInfo) (load float64, bytes uint64) {
	u := k.meter.of(r)
	return u.served, u.bytes
}
