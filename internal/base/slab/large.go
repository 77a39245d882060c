package slab

import (
	"sync"
	"weak"
)

// Large keeps buffers of a megabyte or so for another use, until the next garbage collection. A sync.Pool would set one
// aside for each core, so the memory would grow with the cores and not with the work. The zero Large is ready for use.
type Large[T any] struct {
	mu    sync.Mutex
	spare []weak.Pointer[T]
}

// Get returns a buffer that was put, or else a new one.
func (l *Large[T]) Get() *T {
	for {
		last, ok := l.pop()
		if !ok {
			return new(T)
		}
		if buffer := last.Value(); buffer != nil {
			return buffer
		}
	}
}

func (l *Large[T]) pop() (last weak.Pointer[T], ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.spare); n > 0 {
		last, l.spare, ok = l.spare[n-1], l.spare[:n-1], true
	}
	return last, ok
}

// Put takes a buffer that nothing refers to any more.
func (l *Large[T]) Put(buffer *T) {
	spare := weak.Make(buffer)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = append(l.spare, spare)
}
