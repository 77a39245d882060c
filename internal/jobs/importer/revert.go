package importer

import (
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// revert stages what takes a span back to an earlier time. It keeps writers out before it looks for changes,
// so those are still all the changes when it commits.
func (t *task) revert(ctx context.Context) (*api.ImportResult, error) {
	s, id := spanOf(t.spec.Revert.Keys), t.job.ID()
	if err := t.save(ctx, t.saved); err != nil {
		return nil, err
	}
	stillSince, err := t.cfg.Protocol.Freeze(ctx, id, s)
	if err != nil {
		return nil, err
	}
	result, compared := new(api.ImportResult), uint64(0)
	writer := t.cfg.Protocol.NewWriter(ctx, id, nil)
	writer.Author = []byte(t.job.Author())
	err = t.cfg.DB.Undo(ctx, s, t.spec.Revert.To, stillSince, func(w *wire.Write) error {
		const reportEvery = 256
		compared++
		if compared%reportEvery == 1 {
			t.job.Report(api.PhaseIngesting, compared, 0, "rows")
		}
		switch {
		case w == nil:
			return nil
		case w.Kind == wire.Write_DELETE:
			result.Deleted++
			return writer.Delete(w.Key)
		default:
			result.Rows++
			return writer.Add(w.Key, w.Value)
		}
	})
	if _, unwritten := writer.Close(); err != nil || unwritten != nil {
		return nil, cmp.Or(err, unwritten)
	}
	t.saved = &wire.ImportCheckpoint{Ingested: result}
	return result, t.save(ctx, t.saved)
}

func (s *Service) checkRevert(ctx context.Context, spec *api.ImportSpec) error {
	revert := spec.Revert
	if alone := (&api.ImportSpec{Revert: revert}); revert.To == 0 || spec.SizeVT() != alone.SizeVT() {
		return api.Errorf(api.Code_INVALID, "a revert needs a time, and takes no input or option")
	}
	if revert.Keys.SizeVT() > 0 { // Unlike a purge, it may be of all keys.
		if err := checkKeys(revert.Keys); err != nil {
			return err
		}
	}
	return s.checkPast(ctx, revert.To)
}
