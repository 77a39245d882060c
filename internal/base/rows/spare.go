package rows

import (
	"encoding/binary"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/slab"
)

// SpareBytes is the room in a spare block.
const SpareBytes = 288 << 10

var spares = sync.Pool{New: func() any { return new([SpareBytes]byte) }}

// Spare returns an empty block with room for SpareBytes.
func Spare() []byte { return spares.Get().(*[SpareBytes]byte)[:0] }

// A large spare has room for a full page and the largest row.
const largeBytes = SpareBytes + api.MaxValueBytes + 64<<10

var largeSpares slab.Large[[largeBytes]byte]

// Reserve returns a block with room for a row of so many bytes, if moving a spare to a large one makes that.
func Reserve(block []byte, size int) []byte {
	const head = 4 * binary.MaxVarintLen64
	if need := len(block) + head + size; cap(block) != SpareBytes || need <= SpareBytes || need > largeBytes {
		return block
	}
	defer Recycle(block)
	return append(largeSpares.Get()[:0], block...)
}

// A bulk spare has room for one of an import's full blocks, unless its last row is large.
const bulkBytes = 4<<20 + 64<<10

var bulkSpares = sync.Pool{New: func() any { return new([bulkBytes]byte) }}

// A huge spare has room for a block of a restore's sheets, which may be 8, 12 or 16 MiB.
const hugeBytes = 16<<20 + 256<<10

var hugeSpares slab.Large[[hugeBytes]byte]

// Bulk returns an empty block with room for size bytes. It is a spare if that wastes little.
func Bulk(size int) []byte {
	switch {
	case bulkBytes/2 < size && size <= bulkBytes:
		return bulkSpares.Get().(*[bulkBytes]byte)[:0]
	case hugeBytes/3 < size && size <= hugeBytes:
		return hugeSpares.Get()[:0]
	}
	return make([]byte, 0, size)
}

// Recycle takes back a block that nothing refers to any more, if it has the size of a spare.
func Recycle(block []byte) {
	switch cap(block) {
	case SpareBytes:
		spares.Put((*[SpareBytes]byte)(block[:SpareBytes]))
	case bulkBytes:
		bulkSpares.Put((*[bulkBytes]byte)(block[:bulkBytes]))
	case hugeBytes:
		hugeSpares.Put((*[hugeBytes]byte)(block[:hugeBytes]))
	case largeBytes:
		largeSpares.Put((*[largeBytes]byte)(block[:largeBytes]))
	}
}
