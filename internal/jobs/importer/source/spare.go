package source

import "sync"

// spareBytes is room for a batch's data or a chunk of text, unless its last row is long.
const spareBytes = batchBytes + batchBytes/16

// spares saves clearing and collecting as much memory as the input has bytes, twice over.
var spares = sync.Pool{New: func() any { return new([spareBytes]byte) }}

func spare() []byte { return spares.Get().(*[spareBytes]byte)[:0] }

// Recycle takes back the data of a batch that nothing refers to any more.
func Recycle(data []byte) {
	if cap(data) == spareBytes {
		spares.Put((*[spareBytes]byte)(data[:spareBytes]))
	}
}
