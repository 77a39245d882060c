package rows

import (
	"encoding/binary"
	"sync"

	"github.com/tallowmere/waybill/api"
)

// SpareBytes is the room in a spare block.
const SpareBytes = 288 << 10

var spares = sync.Pool{New: func() any { return new([SpareBytes]byte) }}

// Spare returns an empty block with room for SpareBytes.
func Spare() []byte { return spares.Get().(*[SpareBytes]byte)[:0] }

// A large spare has room for a full page and the largest row.
const largeBytes = SpareBytes + api.MaxValueBytes + 64<<10

var largeSpares = sync.Pool{New: func() any { return new([largeBytes]byte) }}

// Reserve returns a block with room for a row of so many bytes, if moving a spare to a large one makes that.
func Reserve(block []byte, size int) []byte {
	const head = 4 * binary.MaxVarintLen64
	if need := len(block) + head + size; cap(block) != SpareBytes || need <= SpareBytes || need > largeBytes {
		return block
	}
	defer Recycle(block)
	return append(largeSpares.Get().(*[largeBytes]byte)[:0], block...)
}

// Recycle takes back a block that nothing refers to any more, if it has the size of a spare.
func Recycle(block []byte) {
	switch cap(block) {
	case SpareBytes:
		spares.Put((*[SpareBytes]byte)(block[:SpareBytes]))
	case largeBytes:
		largeSpares.Put((*[largeBytes]byte)(block[:largeBytes]))
	}
}
