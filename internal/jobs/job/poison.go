package job

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// A job is stored before it runs, so one that ends its node would end each heir in turn. Every adoption counts against
// it, and an owner that outlives its claim clears the count.
const (
	// maxOwnersLost is how many owners in a row a job may outlive. Its undoing gets undoOwners more.
	maxOwnersLost, undoOwners = 5, 2
	// steadyAfter is how long an owner must have lasted for its checkpoint to clear the count.
	steadyAfter = time.Minute
)

// guarded turns a runner's panic into an error.
func (t execution) guarded(call func() error) error { return panics.Logged(t.log, call) }

// loseOwner counts an owner that has gone. It fails a job that has lost too many, and parks one that cannot fail any more.
func (s *state) loseOwner() {
	s.record.OwnersLost++
	if s.record.OwnersLost < maxOwnersLost {
		return
	}
	if s.fail(api.Errorf(api.Code_INTERNAL, "%d nodes in a row ended while they ran job %d, so it was given up: see their logs", maxOwnersLost, s.claim.Job)) {
		s.record.OwnersLost -= undoOwners
	} else {
		s.park()
	}
}

// Survived counts as progress, and clears the count of lost owners. A job that never ends calls it after a whole round of its work: if that work
// had ended the earlier owners, it would have ended this one too.
func (h *Handle) Survived(ctx context.Context) error {
	h.tracker.endRound()
	if h.record.Load().OwnersLost == 0 {
		return nil
	}
	return h.save(ctx, h.Checkpoint(), true)
}

// park leaves a job unfinished, with a claim that never lapses.
func (s *state) park() {
	s.record.Job.Parked = true
	s.claim = &wire.JobRoster_Claim{Job: s.claim.Job, Kind: s.claim.Kind, Due: hlc.Max}
}

// unpark gives a parked job one more owner.
func (s *state) unpark(by owner) {
	s.record.Job.Parked, s.record.OwnersLost = false, maxOwnersLost-1
	s.take(by)
}

// acquit notes that an owner has left a job unfinished, and is still there: it was stopped, paused or cut off.
func (m *Manager) acquit(h *Handle) {
	within := batchWithin
	if record := h.record.Load(); record.Job.State != api.Job_RUNNING || record.Job.Parked || h.passed || m.ctx.Err() != nil && record.OwnersLost == 0 {
		return
	}
	ctx := m.ctx
	if ctx.Err() != nil {
		ctx, within = context.Background(), resignWithin
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_, err := m.table.db.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.GetForUpdate(recordKey(h.id))
		record, err := systable.Decode[wire.JobRecord](row, err, formatVersion)
		if record.GetOwnersLost() == 0 || record.Job.State.Finished() {
			return err
		}
		record.OwnersLost = 0
		return systable.Put(tx, recordKey(h.id), record)
	})
	if err != nil {
		m.log.Debug("cannot note that a job's owner is still there", "error", err)
	}
}
