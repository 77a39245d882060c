package table

import (
	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// pick is parse for one key of the current stream. If it finds that, the block has only its entry.
//
// It spells out no other key, and stops where this one belongs. A key that shares more with the one before it
// than that did with the wanted key is too low like that one, and needs no comparison.
func (b *block) pick(content, key []byte) (found, wellFormed bool) {
	b.tag, content = cutTag(content)
	first, at := uvarint(content, 0)
	if at > len(content) || first>>1 > uint64(len(content)-at) {
		return false, false
	}
	stored := content[:at+int(first>>1)]
	var ts, valueEnd, matched uint64
	for at < len(stored) {
		var shared, rest, size, distance uint64
		shared, rest, size, distance, at = readHead(content, at)
		if at > len(stored) || rest > uint64(len(stored)-at) || valueEnd+size>>flagBits > entry.MaxBytes {
			return false, false
		}
		own, valueStart := stored[at:at+int(rest)], valueEnd
		ts, at, valueEnd = ts+(distance>>1^-(distance&1)), at+int(rest), valueEnd+size>>flagBits
		if shared > matched {
			continue
		}
		wanted := key[shared:]
		n := entry.Shared(own, wanted)
		matched = shared + uint64(n)
		switch {
		case n == len(own) && n == len(wanted):
			b.keys = append(b.keys[:0], key...)
			b.heads = append(b.heads[:0], head{ts, 0, uint32(valueStart<<flagBits | size%(1<<flagBits))}, head{0, uint32(len(key)), uint32(valueEnd << flagBits)})
			ok := b.pickValues(content[len(stored):], first&1 != 0)
			return ok, ok
		case n == len(wanted) || n < len(own) && own[n] > wanted[n]:
			return false, true
		}
	}
	return false, true
}

// pickValues reports whether the block's values reach as far as its one entry's.
func (b *block) pickValues(values []byte, compressed bool) bool {
	var err error
	b.values, b.compressed, b.valueBytes = values, compressed, len(values)
	if compressed {
		b.valueBytes, err = s2.DecodedLen(values)
	}
	return err == nil && b.valueStart(1) <= b.valueBytes && b.valueBytes <= entry.MaxBytes
}
