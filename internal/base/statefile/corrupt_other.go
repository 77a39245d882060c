//go:build !linux

package statefile

import "syscall"

// errCorrupt has a number of its own only on Linux.
const errCorrupt = syscall.EIO
