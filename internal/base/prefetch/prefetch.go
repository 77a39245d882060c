// Package prefetch brings memory into the processor's cache before it is used.
//
// A node touches each of its ranges too seldom for them to stay cached. A miss that the next instruction depends on
// costs about 300 ns, and locks keep misses from overlapping. The processor's prefetch instructions wait for nothing, so
// their misses overlap with each other and with the work that follows. A batch is first walked with these functions, which change nothing.
package prefetch

import "unsafe"

const (
	lineBytes = 64
	// The processor fetches the rest of a longer slice by itself.
	mostBytes = 12 * lineBytes
)

// Struct fetches all of *p, unless p is nil, to be locked or changed. Other goroutines may be changing it. It takes the
// lines from the other cores, which the first write would otherwise wait for as long as for a miss.
func Struct[T any](p *T) {
	if p != nil {
		take(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Shared is Struct for what is only read, and leaves the other cores their copies.
func Shared[T any](p *T) {
	if p != nil {
		fetch(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Slice fetches the start of s, with the room that an append would use.
func Slice[T any](s []T) {
	if cap(s) > 0 {
		s = s[:min(len(s)+1, cap(s))]
		fetch(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}

// Room is Struct for the memory that appending n more to s would write.
func Room[T any](s []T, n int) {
	if room := s[len(s):min(len(s)+n, cap(s))]; len(room) > 0 {
		take(unsafe.Pointer(&room[0]), min(uintptr(len(room))*unsafe.Sizeof(room[0]), mostBytes))
	}
}

// Between is Struct for the fields from *first up to *end, which is left out.
func Between[T, U any](first *T, end *U) {
	take(unsafe.Pointer(first), uintptr(unsafe.Pointer(end))-uintptr(unsafe.Pointer(first)))
}
