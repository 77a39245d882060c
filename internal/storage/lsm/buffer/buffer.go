// Package buffer holds a tree's latest writes in memory, in order.
//
// Entries are appended to chunks and never move. A B+tree orders references to them, and keeps 8 bytes of each key
// beside its reference, so an insert seldom looks at another entry. There is one writer at a time. Readers
// run beside it, and see the entries below the Position that they were given.
package buffer

import (
	"sort"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Position is a chunk's number and an offset in it. It rises with each entry.
type Position uint32

const (
	offsetBits = 18
	// Chunks double in size between these two. A larger entry has one to itself.
	firstChunkBytes, chunkBytes = 1 << 10, 1 << offsetBits
	// MaxBytes is how much may be added to a buffer. Two neighbouring chunks hold at least chunkBytes.
	MaxBytes = 1<<31 - 1<<24
)

type chunk struct {
	data []byte
	// newestBefore is the highest timestamp in all earlier chunks.
	newestBefore uint64
}

// Buffer is a sorted set of entries. Of two with one key and timestamp, the later hides the earlier.
type Buffer struct {
	root   atomic.Pointer[node]
	chunks atomic.Pointer[[]chunk]
	// filter is a Bloom filter of the keys, with all of a key's bits in one word.
	filter []atomic.Uint64
	_      [64]byte // readers of the fields above do not share a cache line with the writer's
	end    atomic.Uint32
	bytes  atomic.Int64

	// The rest is the writer's. used is how much of the last chunk is.
	used   int
	newest uint64
	path   []step
}

// bytesPerFilterWord gives a key of the smallest entries about ten bits.
const bytesPerFilterWord = 512

// New returns an empty buffer that is to take about so many bytes.
func New(size int64) *Buffer {
	b := &Buffer{filter: make([]atomic.Uint64, size/bytesPerFilterWord+1)}
	b.root.Store(newNode())
	b.chunks.Store(new([]chunk))
	return b
}

// End returns the position below which all calls of Add that have returned put their entries.
func (b *Buffer) End() Position { return Position(b.end.Load()) }

// Bytes returns about how much memory the buffer takes. It is zero only if the buffer is empty.
func (b *Buffer) Bytes() int64 { return b.bytes.Load() }

func (b *Buffer) filterBits(hash uint64) (word *atomic.Uint64, bits uint64) {
	return &b.filter[hash>>32*uint64(len(b.filter))>>32], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

// MayHold reports false only if no key below End has that entry.Hash.
func (b *Buffer) MayHold(hash uint64) bool {
	word, bits := b.filterBits(hash)
	return word.Load()&bits == bits
}

// PrefetchFilter starts to fetch from memory what MayHold would read.
func (b *Buffer) PrefetchFilter(hash uint64) {
	word, _ := b.filterBits(hash)
	prefetch.Shared(word)
}

// Add copies a sequence of entries. Readers see all of them or none.
func (b *Buffer) Add(entries []byte) {
	const treeBytesPerEntry = 20
	var size int
	var last Position
	group := make([]Position, 0, groupEntries)
	for e := range entry.All(entries) {
		if len(group) == groupEntries {
			b.insert(group)
			group = group[:0]
		}
		var wasted int
		last, wasted = b.store(e)
		group, size = append(group, last), size+len(e)+wasted+treeBytesPerEntry
	}
	if size > 0 {
		b.insert(group)
		b.bytes.Add(int64(size))
		b.end.Store(uint32(last) + 1)
	}
}

// store copies an entry, and says how much room it left unused in the chunk before.
func (b *Buffer) store(e entry.Entry) (at Position, wasted int) {
	chunks := *b.chunks.Load()
	if n := len(chunks); n == 0 || b.used+len(e) > len(chunks[n-1].data) {
		if n > 0 {
			wasted = len(chunks[n-1].data) - b.used
		}
		size := max(len(e), min(firstChunkBytes<<min(n, offsetBits), chunkBytes))
		longer := chunks // escapes, so it is made only here
		longer = append(longer, chunk{make([]byte, size), b.newest})
		b.chunks.Store(&longer)
		chunks, b.used = longer, 0
	}
	at = Position((len(chunks)-1)<<offsetBits | b.used)
	b.used += copy(chunks[len(chunks)-1].data[b.used:], e)
	b.newest = max(b.newest, e.Timestamp())
	return at, wasted
}

func (b *Buffer) entry(at Position) entry.Entry {
	return (*b.chunks.Load())[at>>offsetBits].data[at&(chunkBytes-1):]
}

// firstAbove returns a position below which no timestamp is above ts.
func (b *Buffer) firstAbove(ts uint64) Position {
	chunks := *b.chunks.Load()
	i := sort.Search(len(chunks), func(i int) bool { return chunks[i].newestBefore > ts })
	return Position(max(i-1, 0) << offsetBits)
}
