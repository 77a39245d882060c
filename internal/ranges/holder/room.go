package holder

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// A follower cannot refuse what it is sent, so the holder asks for room on every replica's disk.

// checkDisks fails if any has no room for new data.
func (h *core) checkDisks() error {
	for _, store := range h.stores {
		if h.env.DiskFull(store) {
			return api.Errorf(api.Code_DISK_FULL, "the disk of node %d is nearly full: free some space or add nodes", wire.NodeOf(store))
		}
	}
	return nil
}

// takeRoom fails if any has no room for so many bytes of deletions or outcomes. It needs no lock.
func (e *Env) takeRoom(d *wire.Descriptor, bytes int, bulk bool) error {
	if bytes == 0 || e.TakeRoom == nil {
		return nil
	}
	for _, r := range d.Replicas {
		if !e.TakeRoom(r.Store, bytes, bulk) {
			return api.Errorf(api.Code_DISK_FULL, "the disk of node %d is too full even for deletions, which take up room until they have left the history: "+
				"free some space or add nodes", wire.NodeOf(r.Store))
		}
	}
	return nil
}

// storedOverhead is about what a version or an outcome takes beside its key, in the log and the engine.
const storedOverhead = 64

// chargeRoom counts what a transaction stores on a full disk: its deletions, and its outcome with the results that this keeps.
// The cluster's own tables are always written, since aborts, backups and the changes that make room need them.
func (h *committer) chargeRoom(e *evaluation, results []*wire.Row) error {
	if e.noRoom == nil {
		return nil
	}
	bytes := 0
	for _, w := range e.plan.Writes {
		if keys.BackedUp.Contains(w.Key) {
			bytes += len(w.Key) + len(w.Value) + storedOverhead
		}
	}
	if e.commit != nil && keys.BackedUp.Contains(e.commit.Id.Anchor) {
		bytes += len(e.commit.Id.Anchor) + len(e.commit.Outline(results)) + storedOverhead
		for _, row := range e.commit.Results {
			bytes += row.SizeVT()
		}
	}
	return h.env.takeRoom(e.state.Range, bytes, false)
}
