package index

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	checkpointVersion = 1
	rangesAtOnce      = 64
)

// persistence is for steps that are safe to repeat.
var persistence = retry.Policy{First: 20 * time.Millisecond, Max: time.Second}

func passing(err error) bool {
	code := api.AsError(err).Code
	return code.Passes() || slices.Contains([]api.Code{api.Code_OUTCOME_UNKNOWN, api.Code_TOO_OLD, api.Code_CONFLICT, api.Code_NOT_COVERED, api.Code_SPAN_BUSY}, code)
}

// runner is the job.Runner of indexes. Each of its steps is safe to repeat, and to do late.
type runner struct{ *Service }

func specOf(h *job.Handle) (*wire.IndexSpec, error) {
	spec := &wire.IndexSpec{}
	return spec, spec.UnmarshalVT(h.Spec())
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	spec, err := specOf(h)
	if err == nil && spec.Drop != nil {
		h.Report("dropping", 0, 0, "")
		err = r.drop(ctx, spec.Drop)
	}
	result := &api.IndexResult{}
	if err == nil && spec.Create != nil {
		result.Rows, err = r.create(ctx, h, spec.Create, spec.KeptSince)
	}
	if err != nil {
		return nil, err
	}
	return result.MarshalVT()
}

// Undo drops an index that was being filled. A drop has taken effect from its start, when the name was freed.
func (r runner) Undo(ctx context.Context, h *job.Handle) error {
	spec, err := specOf(h)
	if err != nil {
		return err
	}
	if spec.Create == nil {
		return job.ErrTookEffect
	}
	if _, err := r.DB.Update(ctx, func(tx *kv.Tx) error { return remove(tx, spec.Create) }); err != nil && !api.HasCode(err, api.Code_ABORTED) {
		return err
	}
	if spec.Drop != nil {
		if err := r.drop(ctx, spec.Drop); err != nil {
			return err
		}
	}
	return r.drop(ctx, spec.Create)
}

// create marks the rows' ranges, gives the rows that are there their entries, and only then lets lookups in.
func (r runner) create(ctx context.Context, h *job.Handle, x *wire.Index, keptSince hlc.Timestamp) (rows uint64, err error) {
	f := &backfill{Service: r.Service, job: h, index: x, saved: &wire.IndexCheckpoint{Version: checkpointVersion, Key: x.Rows().Start}}
	steps := []func(context.Context) error{f.load, f.mark, f.awaitStandby, f.fill, f.follow, f.open}
	if h.Checkpoint() != nil {
		if f.saved, err = systable.Unmarshal[wire.IndexCheckpoint](h.Checkpoint(), checkpointVersion); err != nil {
			return 0, err
		}
		steps = slices.Delete(steps, 1, 3)
	} else if keptSince != 0 {
		f.saved.Since, f.saved.Read = keptSince, keptSince
		steps = slices.Replace(steps, 1, 3, f.revive)
	}
	for _, step := range steps {
		if err := persistence.Do(ctx, passing, func() error { return step(ctx) }); err != nil {
			return 0, err
		}
	}
	return f.saved.Rows, nil
}

// stored is read at present.
func (s *Service) stored(ctx context.Context, x *wire.Index) (record *wire.IndexRecord, err error) {
	_, err = s.DB.View(ctx, func(tx *kv.Tx) (err error) {
		record, err = read(tx, x)
		return err
	})
	return record, err
}

// edit changes an index's record, unless that says that it is whole.
func (f *backfill) edit(ctx context.Context, x *wire.Index, change func(*wire.IndexRecord)) (hlc.Timestamp, error) {
	return f.DB.Update(ctx, func(tx *kv.Tx) error {
		record, err := read(tx, x)
		if err == nil && record.Job != f.job.ID() {
			err = api.Errorf(api.Code_ABORTED, "the index %q has been given to job %d", x.Name, record.Job)
		}
		if err != nil || record.WholeFrom != 0 {
			return err
		}
		change(record)
		return systable.Put(tx, recordKey(x.Name), record)
	})
}

func (f *backfill) load(ctx context.Context) error {
	record, err := f.stored(ctx, f.index)
	if err == nil {
		f.index, f.sourceWhole = record.Index, record.SourceWhole
	}
	return err
}

func (f *backfill) mark(ctx context.Context) (err error) {
	// Unlike the rest of their tag, entries keep their history and split when they grow.
	if err := f.DB.Router().Split(ctx, keys.Entries.Start, true); err != nil {
		return err
	}
	if _, err := f.stored(ctx, f.index); err != nil {
		return err
	}
	f.saved.Written, err = f.step(ctx, f.index.Rows(), wire.IndexStep_MARK, f.index, 0)
	if api.HasCode(err, api.Code_SPAN_BUSY) {
		f.job.Report(api.AsError(err).Message, 0, 0, "")
	}
	return err
}

func (f *backfill) open(ctx context.Context) error {
	// No sweep may come at a time that a standby's lookup reads.
	alive, err := f.edit(ctx, f.index, func(record *wire.IndexRecord) { record.Mirror = nil })
	if err != nil {
		return err
	}
	// A recovery while the nodes run ends the indexes that its surveys find among the entries (N5). So either it finds this one,
	// however late the OPEN arrives, or the rows' ranges tell of their loss. A CLOSE at the earliest time closes nothing.
	if _, err := f.step(ctx, f.index.Entries(), wire.IndexStep_CLOSE, f.index, 1); err != nil {
		return err
	}
	if lost, err := ingest.LostUntil(ctx, f.DB.Router(), f.index.Rows()); err != nil {
		return err
	} else if lost >= f.index.Created {
		return api.Errorf(api.Code_UNAVAILABLE, "rows of the index %q have lost history, so it will be filled again", f.index.Name)
	}
	// A range may have been opened before, at an earlier time, but none at a later one than it answers.
	from, err := f.step(ctx, f.index.Entries(), wire.IndexStep_OPEN, f.index, max(f.saved.Read, f.saved.Written, alive))
	if err == nil {
		_, err = f.edit(ctx, f.index, func(record *wire.IndexRecord) {
			if record.WholeFrom, record.Mirror = from, nil; f.saved.Since != 0 {
				record.MirroredFrom = max(f.saved.Read, f.sourceWhole)
			}
		})
	}
	return err
}

// drop removes an index whose record is gone.
func (s *Service) drop(ctx context.Context, x *wire.Index) error {
	return persistence.Do(ctx, passing, func() error {
		if err := s.unmark(ctx, x, x.Rows()); err != nil {
			return err
		}
		s.Writers.Forget(x.Id)
		return s.purge(ctx, x.Entries())
	})
}

// unmark lets some keys be put without entries, above every time at which a lookup or a transaction that made one can be (N2).
func (s *Service) unmark(ctx context.Context, x *wire.Index, rows span.Span) error {
	ended, err := s.end(ctx, x)
	if err == nil {
		_, err = s.step(ctx, rows, wire.IndexStep_UNMARK, x, ended)
	}
	return err
}

// end stops the lookups of an index whose record is gone. Whatever deletes its entries afterwards lies above every reading of that record.
func (s *Service) end(ctx context.Context, x *wire.Index) (hlc.Timestamp, error) {
	gone, err := systable.Now(ctx, s.DB)
	if err != nil {
		return 0, err
	}
	return s.step(ctx, x.Entries(), wire.IndexStep_END, x, gone)
}

// step takes some keys through a step, and returns the highest of their ranges' timestamps.
func (s *Service) step(ctx context.Context, keys span.Span, step wire.IndexStep_Step, x *wire.Index, at hlc.Timestamp) (highest hlc.Timestamp, err error) {
	err = s.DB.Router().Each(ctx, keys, rangesAtOnce, func(span.Span) *wire.Request {
		return &wire.Request{IndexStep: &wire.IndexStep{Step: step, Index: x, Timestamp: at}}
	}, func(_ span.Span, resp *wire.Response) error {
		highest = max(highest, resp.Timestamp)
		retry.WatcherOf(ctx).Moved()
		return nil
	})
	return highest, err
}
