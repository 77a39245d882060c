package extsort

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// fewSlots is the number up to which comparing is quicker than dealing into buckets.
const fewSlots = 24

// abbreviate returns eight bytes of a key, filled up with zeros. Keys that agree before those sort as they do, unless they are equal.
func abbreviate(key []byte, from int) uint64 {
	var short [8]byte
	copy(short[:], key[min(from, len(key)):])
	return binary.BigEndian.Uint64(short[:])
}

// sort orders the slots. No row may be added afterwards.
func (b *buffer) sort(breaks *pace.Breaks) {
	b.abbreviateAll(b.slots[:min(b.outdated, len(b.slots))], len(b.prefix), breaks)
	b.radixSort(b.slots, len(b.prefix), breaks)
}

// abbreviateAll reports whether any key has a byte there.
func (b *buffer) abbreviateAll(slots []slot, from int, breaks *pace.Breaks) (reached bool) {
	for i, s := range slots {
		key := b.row(s).Key
		slots[i].short, reached = abbreviate(key, from), reached || len(key) > from
		breaks.Did(1)
	}
	return reached
}

// radixSort orders slots whose keys agree before from, and are abbreviated there.
func (b *buffer) radixSort(slots []slot, from int, breaks *pace.Breaks) {
	for len(slots) > fewSlots {
		var differing uint64
		for _, s := range slots {
			differing |= s.short ^ slots[0].short
		}
		if differing != 0 {
			start := int32(0)
			for _, end := range deal(slots, max(bits.Len64(differing)-8, 0), breaks) {
				if end-start > 1 {
					b.radixSort(slots[start:end], from, breaks)
				}
				start = end
			}
			return
		}
		from += 8
		if !b.abbreviateAll(slots, from, breaks) {
			break
		}
	}
	slices.SortFunc(slots, func(x, y slot) int {
		breaks.Did(1)
		if x.short != y.short {
			return cmp.Compare(x.short, y.short)
		}
		xRow, yRow := b.row(x), b.row(y)
		return compareRows(&xRow, &yRow)
	})
}

// deal moves slots into buckets by eight bits, in place, and returns where each bucket ends.
func deal(slots []slot, shift int, breaks *pace.Breaks) (ends [256]int32) {
	for _, s := range slots {
		ends[byte(s.short>>shift)]++
	}
	var next [256]int32
	for i := 1; i < len(ends); i++ {
		next[i], ends[i] = ends[i-1], ends[i-1]+ends[i]
	}
	for bucket := range ends {
		for ; next[bucket] < ends[bucket]; next[bucket]++ {
			s := slots[next[bucket]]
			for home := byte(s.short >> shift); int(home) != bucket; home = byte(s.short >> shift) {
				s, slots[next[home]] = slots[next[home]], s
				next[home]++
			}
			slots[next[bucket]] = s
			breaks.Did(1)
		}
	}
	return ends
}
