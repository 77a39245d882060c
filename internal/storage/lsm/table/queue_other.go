//go:build !linux

package table

import "time"

type ioQueue struct{ memory []byte }

type ioEvent struct {
	number uint64
	result int64
}

func newIOQueue(int, int) *ioQueue { return nil }

func (*ioQueue) close() {}

func (*ioQueue) start([]*directBlock, uint64) int { return 0 }

func (*ioQueue) ended(time.Duration) []ioEvent { return nil }

func openDirect(uintptr) (direct uintptr, align int) { return 0, 0 }

func closeDirect(uintptr) {}
