package ingest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

const (
	// mendWithin bounds one round, so that a range which is down holds up no later find. Clearing goes on where it stopped.
	mendWithin = 30 * time.Second
	mendAtOnce = 16
	// beforeStop is how long before a store seems to have stopped it may have missed an import. It allows for further restarts.
	beforeStop = 10 * time.Minute
)

// Mender ends the imports that lost history has left unfinished in a store's ranges, and that no job drives (I8).
type Mender struct {
	Protocol *Protocol
	Jobs     *job.Manager
	// Held returns the states of the ranges that the store serves.
	Held   func() []*command.State
	Logger *slog.Logger
	// Stopped is when the store's last run ended, by its disk, or zero if it is new.
	Stopped hlc.Timestamp

	// meanwhile has the imports that committed about then or since, once it is not nil.
	meanwhile []*wire.ImportEntry
	// audited has, by range, the recovery after which its imports were all checked.
	audited map[uint64]hlc.Timestamp
	// recorded has the held ranges' committed imports that the status table is known to have too.
	// Those that it lacked are pending until a round has ended well.
	recorded, pending map[uint64]bool
}

// Run mends until ctx ends. Unless a range has an undecided import or was recovered, it reads the status table once, and then each new commit's entry.
func (m *Mender) Run(ctx context.Context) {
	m.audited, m.pending = map[uint64]hlc.Timestamp{}, map[uint64]bool{}
	pace.Every(ctx, m.Protocol.limits.MendEvery, func() {
		ctx, cancel := context.WithTimeout(ctx, mendWithin)
		defer cancel()
		if err := panics.Logged(m.Logger, func() error { return m.round(ctx) }); err != nil {
			m.Logger.Debug("an import cannot be mended yet", "error", err)
		}
	})
}

func (m *Mender) round(ctx context.Context) error {
	// suspects says of each import whether it is in doubt even if its job is held.
	suspects := map[uint64]bool{}
	var recovered []*command.State
	shown := map[uint64]bool{}
	unread := m.readMeanwhile(ctx)
	for _, state := range m.Held() {
		// A rejoin has fenced the imports that it gives up, and tells the status table before it lets the range go on (S15).
		if state.Standby.GetGivingUp() {
			continue
		}
		for _, entry := range m.meanwhile {
			if missed(state, entry) {
				suspects[entry.Id] = true
			}
		}
		for _, imp := range state.Imports {
			if state.Committed(imp.Id) != 0 {
				shown[imp.Id] = m.recorded[imp.Id]
			}
			if imp.Undecided() {
				suspects[imp.Id] = suspects[imp.Id] || imp.Promised()
				unread = cmp.Or(unread, m.recallIndexes(ctx, imp))
			}
		}
		if state.LostUntil >= state.Deepest() && state.LostUntil > m.audited[state.Range.Id] {
			recovered = append(recovered, state)
		}
	}
	found, err := m.audit(ctx, recovered)
	for _, id := range append(found, m.unrecorded(ctx, shown)...) {
		suspects[id] = true
	}
	var group panics.Group
	group.SetLimit(mendAtOnce)
	for id, doubted := range suspects {
		group.Go(func() error { return m.mend(ctx, id, doubted) })
	}
	if err := errors.Join(unread, err, group.Wait()); err != nil {
		return err
	}
	clear(m.pending)
	m.meanwhile = slices.DeleteFunc(m.meanwhile, func(entry *wire.ImportEntry) bool { return suspects[entry.Id] && m.reported(ctx, entry.Id) })
	for _, state := range recovered {
		m.audited[state.Range.Id] = state.LostUntil
	}
	return nil
}

// unrecorded returns the imports that ranges show, and whose commit the status table or the job has lost. It leaves those that it
// cannot look up for the next round.
func (m *Mender) unrecorded(ctx context.Context, shown map[uint64]bool) (ids []uint64) {
	m.recorded = shown
	for id, recorded := range shown {
		if recorded {
			continue
		}
		var entry *wire.ImportEntry
		_, err := m.Protocol.statuses.db.View(ctx, func(tx *kv.Tx) (err error) {
			if entry, err = decodeEntry(tx.Get(entryKey(id))); entry == nil && err == nil {
				return job.CheckKnown(tx, id)
			}
			return err
		})
		if err == nil && entry.GetOutcome() == wire.ImportEntry_COMMITTED && !m.pending[id] {
			// Whoever gave the table its commit back may have stopped before it had released the job.
			record, failure := job.Record(ctx, m.Protocol.statuses.db, id)
			if failure != nil && !api.HasCode(failure, api.Code_NOT_FOUND) {
				continue
			}
			m.pending[id] = record.GetJob().GetState() == api.Job_HELD
		}
		switch {
		case entry.GetOutcome() == wire.ImportEntry_COMMITTED && !m.pending[id], api.HasCode(err, api.Code_ID_REUSED):
			shown[id] = true
		case err == nil:
			ids, m.pending[id] = append(ids, id), true
		}
	}
	return ids
}

// audit returns the imports that recovered ranges may have lost some of, or whose decision was lost with the status table.
func (m *Mender) audit(ctx context.Context, recovered []*command.State) (ids []uint64, _ error) {
	if len(recovered) == 0 {
		return nil, nil
	}
	for row, err := range m.Protocol.statuses.db.Scan(ctx, keys.Table(statusTableName), kv.ScanOptions{}) {
		entry, err := decodeEntry(row, err)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(recovered, func(state *command.State) bool {
			if keys.Systems.Contains(state.Range.Start) {
				return entry.Outcome == wire.ImportEntry_UNDECIDED
			}
			return missed(state, entry)
		}) {
			ids = append(ids, entry.Id)
		}
	}
	return ids, nil
}

// missed reports whether a range lacks its part of an import that committed.
func missed(state *command.State, entry *wire.ImportEntry) bool {
	stage, since := state.Stage(entry.Id)
	return entry.Outcome == wire.ImportEntry_COMMITTED && spanOf(entry).Overlaps(state.Range.Span()) && lacks(stage, since, entry.Timestamp)
}

// readMeanwhile is for a range whose disks were all put back, though no node remembers enough of them to say so (F4).
func (m *Mender) readMeanwhile(ctx context.Context) error {
	if m.meanwhile != nil || m.Stopped == 0 {
		return nil
	}
	found := []*wire.ImportEntry{}
	for row, err := range m.Protocol.statuses.db.Scan(ctx, keys.Table(statusTableName), kv.ScanOptions{}) {
		entry, err := decodeEntry(row, err)
		if err != nil {
			return err
		}
		if entry.Timestamp > hlc.Add(m.Stopped, -beforeStop) {
			found = append(found, entry)
		}
	}
	m.meanwhile = found
	return nil
}

// reported says whether an import's job has been overruled, or a rejoin has given it up.
func (m *Mender) reported(ctx context.Context, id uint64) bool {
	if entry, err := m.Protocol.statuses.get(ctx, id); err == nil && entry.GetUndone() && spanOf(entry).Empty() {
		return true
	}
	record, err := job.Record(ctx, m.Protocol.statuses.db, id)
	return err == nil && record.Job.State == api.Job_FAILED
}

// mend leaves a running job alone, since its owner has begun anew after the loss, or else meets that at its next step.
func (m *Mender) mend(ctx context.Context, id uint64, doubted bool) error {
	p := m.Protocol
	record, err := job.Record(ctx, p.statuses.db, id)
	held := record.GetJob().GetState() == api.Job_HELD
	switch {
	case err != nil && !api.HasCode(err, api.Code_NOT_FOUND):
		return err
	case err == nil && record.Job.State == api.Job_RUNNING && !record.Job.Parked:
		return nil
	case held && !doubted:
		if otherRun, err := p.inOtherRun(ctx, record); !otherRun {
			return err
		}
	}
	f, err := p.recall(ctx, id, !held)
	if err != nil {
		return err
	}
	entry, err := p.review(ctx, id)
	switch {
	case err != nil || entry == nil:
		return err
	case held && entry.Outcome == wire.ImportEntry_COMMITTED:
		_, err = m.Jobs.Release(ctx, id) // The order was given, and lost.
		return err
	case held:
		return m.mendHeld(ctx, id, f)
	}
	if entry, err = p.abort(ctx, id); err != nil {
		return err
	}
	partial := errPartial(entry)
	if partial == nil || entry.Undone {
		return nil
	}
	m.Logger.Warn("an import is neither whole nor absent", "error", partial)
	lost := job.Request{ID: id, Kind: api.KindImport, Description: "an import or restore whose record was lost"}
	return m.Jobs.OverruleBy(ctx, lost, func(tx *kv.Tx) (error, error) {
		// A recovery may have undone it meanwhile.
		latest, err := decodeEntry(tx.Get(entryKey(id)))
		if latest.GetUndone() {
			return api.Errorf(api.Code_ABORTED, "job %d had committed, but a recovery has undone it", id), err
		}
		return partial, err
	})
}

// mendHeld ends a held import that could never commit, so that its rows and its span are freed without an order.
func (m *Mender) mendHeld(ctx context.Context, id uint64, f findings) error {
	e, err := m.Protocol.evidenceOfJob(ctx, id)
	if e.ranges = &f; err != nil || e.rule() == goOn {
		return err
	}
	if e.otherRun && !e.lost {
		return m.Jobs.FailHeld(ctx, id, errGivenUp(id, e))
	}
	// The order that the ranges follow may have only just come.
	record, err := job.Record(ctx, m.Protocol.statuses.db, id)
	if err == nil && record.Job.State == api.Job_HELD {
		_, err = m.Jobs.Cancel(ctx, id)
	}
	return err
}
