//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func fetch(p unsafe.Pointer, size uintptr)

//go:noescape
func take(p unsafe.Pointer, size uintptr)
