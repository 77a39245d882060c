package importer

import (
	"context"
	"sync"
	"time"
)

// Each step of an import changes its ranges' state, which makes other imports' steps there start over. A large import
// splits off ranges of its own, but small ones may all share one. So a node lets only a few of those be under way
// between their first step and their commit. The others wait with their rows sorted.
const (
	smallAtOnce = 2
	smallBytes  = 64 << 20
	// One that is stuck, as on a range that is down, keeps its place no longer than this.
	smallWithin = 30 * time.Second
)

// enterRanges waits until the import may begin, and leaveRanges lets the next one.
func (t *task) enterRanges(ctx context.Context, have *inventory) error {
	if t.leave != nil || t.spec.DryRun || have.bytes() > smallBytes {
		return nil
	}
	t.job.Report("waiting for other imports", 0, 0, "")
	if err := t.small.Acquire(ctx, 1); err != nil {
		return err
	}
	release := sync.OnceFunc(func() { t.small.Release(1) })
	overdue := time.AfterFunc(smallWithin, release)
	t.leave = func() {
		overdue.Stop()
		release()
	}
	return nil
}

func (t *task) leaveRanges() {
	if t.leave != nil {
		t.leave()
	}
}
