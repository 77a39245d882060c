package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// A message that takes longer than longestTurn waits for its caller, and not for a core.
const longestTurn = 2 * time.Millisecond

// scanTurns keeps long scans to half of the cores while the node serves other clients. To encode a page takes
// several times as long as to read it, so the node's pacing of the reads is not enough.
type scanTurns struct {
	// idle, unless nil, is Local.Idle.
	idle  func() time.Duration
	rest  func(worked time.Duration) time.Duration
	taken chan struct{}
}

func newScanTurns(idle func() time.Duration, rest func(time.Duration) time.Duration) scanTurns {
	return scanTurns{idle, rest, make(chan struct{}, max(cores.Available()/2, 1))}
}

// take waits for a turn to send one message, or until ctx ends.
func (t scanTurns) take(ctx context.Context) (leave func()) {
	if t.idle == nil || t.idle() > pace.ServingTime {
		return func() {}
	}
	select {
	case t.taken <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	began := time.Now()
	release := sync.OnceFunc(func() {
		if len(t.taken) == cap(t.taken) {
			time.Sleep(t.rest(time.Since(began)))
			pace.Pause()
		}
		<-t.taken
	})
	late := time.AfterFunc(longestTurn, release)
	return func() {
		late.Stop()
		release()
	}
}
