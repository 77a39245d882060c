package slab

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeGivesABufferOutOnceAndKeepsNoneAlive(t *testing.T) {
	var spares Large[[1 << 20]byte]
	first := spares.Get()
	spares.Put(first)
	require.Same(t, first, spares.Get())
	require.NotSame(t, first, spares.Get())

	// A collection may take a stale word on a stack for a pointer, and so spare a few.
	const count = 16
	for range count {
		spares.Put(&[1 << 20]byte{1})
	}
	runtime.GC()
	kept := 0
	for range count {
		kept += int(spares.Get()[0])
	}
	require.Less(t, kept, count/2)
}
