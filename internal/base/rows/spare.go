package rows

import "sync"

// SpareBytes is the room in a spare block.
const SpareBytes = 288 << 10

var spares = sync.Pool{New: func() any { return new([SpareBytes]byte) }}

// Spare returns an empty block with room for SpareBytes.
func Spare() []byte { return spares.Get().(*[SpareBytes]byte)[:0] }

// Recycle takes back a block that nothing refers to any more, if it has the size of a spare.
func Recycle(block []byte) {
	if cap(block) == SpareBytes {
		spares.Put((*[SpareBytes]byte)(block[:SpareBytes]))
	}
}
