package cli

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mostHugeBytes covers the heap of all but the largest nodes.
const mostHugeBytes = 2 << 30

// hugeHeap is the part of the heap's address space that may get huge pages. They halve the cost of a cache miss in a
// virtual machine, and most systems give them only on request, which Go does not make.
type hugeHeap struct{ start, length uintptr }

// reserveHugeHeap grows the heap by a block that is never touched. The runtime keeps those addresses mapped, and uses
// them before any others.
func reserveHugeHeap() hugeHeap {
	// make would clear all of the block if any of its pages had been used before.
	var block strings.Builder
	size := min(mostHugeBytes, debug.SetMemoryLimit(-1)/2)
	block.Grow(int(size))
	block.WriteByte(0) // An empty string has no address.
	h := hugeHeap{uintptr(unsafe.Pointer(unsafe.StringData(block.String()))), uintptr(size)}
	debug.FreeOSMemory()
	h.prefer(true)
	return h
}

// prefer asks for huge pages, or keeps the kernel from filling the holes of an idle heap with them.
func (h hugeHeap) prefer(huge bool) {
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.start, h.length, uintptr(advice))
}
