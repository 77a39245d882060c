// Package prefetch brings memory into the processor's cache before it is used.
//
// A node touches each of its ranges too seldom for them to stay cached. A miss that the next instruction depends on
// costs about 300 ns, and locks keep misses from overlapping. Reads that follow each other in a plain loop do overlap,
// and cost a tenth of that. So a batch is first walked with these functions, which change nothing.
package prefetch

import (
	"runtime"
	"unsafe"
)

const (
	lineBytes = 64
	// The processor fetches the rest of a longer slice by itself.
	mostBytes = 12 * lineBytes
)

// Struct reads all of *p, unless p is nil. Other goroutines may be changing it.
func Struct[T any](p *T) {
	if p != nil {
		read(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Slice reads the start of s, with the room that an append would use.
func Slice[T any](s []T) {
	if cap(s) > 0 {
		s = s[:min(len(s)+1, cap(s))]
		read(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}

//go:norace
func read(p unsafe.Pointer, size uintptr) {
	if size == 0 {
		return
	}
	sum := *(*byte)(unsafe.Add(p, size-1))
	for offset := uintptr(0); offset < size; offset += lineBytes {
		sum += *(*byte)(unsafe.Add(p, offset))
	}
	runtime.KeepAlive(sum)
}
