package job

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const relinquishPoll = 10 * time.Millisecond

// Relinquish stops this node's jobs of some kinds where they are, as Close would, and returns once they have stopped. Their claims
// lapse, so whoever goes on with one has inherited it, and trusts nothing that this owner had only in memory.
func (m *Manager) Relinquish(ctx context.Context, concerns func(kind string) bool) error {
	m.mu.Lock()
	handles := slices.DeleteFunc(slices.Collect(maps.Values(m.owned)), func(h *Handle) bool { return !concerns(h.record.Load().Job.Kind) })
	m.mu.Unlock()
	for _, h := range handles {
		h.disown()
	}
	for slices.ContainsFunc(handles, m.owns) {
		if !pace.Sleep(ctx, relinquishPoll) {
			return ctx.Err()
		}
	}
	return nil
}

func (m *Manager) owns(h *Handle) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.owned[h.token] != nil
}
