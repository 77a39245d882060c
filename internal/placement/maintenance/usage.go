package maintenance

import "github.com/tallowmere/waybill/internal/ranges/store"

// Usage returns a replica's requests a second and its size, as last measured. Both are zero for a
// moment after its bounds change.
func (k *Keeper) Usage(r store.RangeInfo) (load float64, bytes uint64) {
	u := k.meter.of(r)
	return u.load, u.bytes
}
