package member

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// running is how long the cluster has run without a break. Only memory has it, so no disk that is put back can bring it along.
// It is a duration, so no wall clock can lengthen it.
type running struct {
	began time.Time
	// before is how long that was at began.
	before atomic.Int64
}

// RunningFor returns for how long some node has always been running, as far as this one has heard. Disks that were put back
// in that time have met a node that went on (F4).
func (t *Table) RunningFor() time.Duration {
	return time.Since(t.running.began) + time.Duration(t.running.before.Load())
}

// tell is Since, for a peer.
func (t *Table) tell(sequence uint64) *wire.Gossip {
	return t.withRun(t.Since(sequence))
}

// hear is Merge, for what a peer tells. The run comes first, so that news never renews the lease for a run that it outdates.
func (t *Table) hear(news *wire.Gossip) {
	t.HearRun(news)
	t.Merge(news)
	t.mu.Lock()
	defer t.mu.Unlock()
	if more := time.Duration(news.RunningMs)*time.Millisecond - t.RunningFor(); more > 0 && !t.disowns(news) {
		t.running.before.Add(int64(more))
	}
}
