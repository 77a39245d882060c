package importer

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A purge and a replacement delete rows that no input names. The ranges find those themselves.

func spanOf(k *api.ImportSpec_Keys) span.Span { return keys.UserSpan(k.GetStart(), k.GetEnd()) }

// purge stages the deletions of a purge or, in a dry run, counts them.
func (t *task) purge(ctx context.Context) (*api.ImportResult, error) {
	s, upTo := spanOf(t.spec.Purge.Keys), t.spec.Purge.Before-1
	p := t.newProgress(0)
	if t.spec.DryRun {
		count, err := t.cfg.DB.Count(ctx, s, 0, max(upTo, 1))
		return &api.ImportResult{Deleted: count}, err
	}
	if err := t.save(ctx, t.saved); err != nil {
		return nil, err
	}
	if len(p.done) == 0 {
		if err := t.cfg.Protocol.BeginSince(ctx, t.job.ID(), s, wire.ImportStep_PURGE, upTo); err != nil {
			return nil, err
		}
	}
	for _, gap := range p.done.Gaps(s) {
		if err := t.cfg.Protocol.StageDeletions(ctx, t.job.ID(), t.job.Author(), gap, func(piece span.Span, deletions uint64) {
			p.finish(piece, &api.ImportResult{Deleted: deletions})
			p.saver.IfDue(func() error { return t.save(ctx, p.checkpoint()) })
		}); err != nil {
			return nil, err
		}
	}
	t.saved = &wire.ImportCheckpoint{Ingested: t.saved.SoFar}
	return t.saved.Ingested, t.save(ctx, t.saved)
}

// replace ingests the input, and then stages a deletion for each other row of the span that it replaces.
func (t *task) replace(ctx context.Context, have *inventory) error {
	s := spanOf(t.spec.ReplaceSpan)
	if have.rows == 0 {
		return api.Errorf(api.Code_INVALID, "the input has no rows, as when its export has failed; to empty the span, purge it")
	}
	for _, key := range [][]byte{have.span.Start, have.span.End[:len(have.span.End)-1]} {
		if !s.Contains(key) {
			return api.Errorf(api.Code_INVALID, "the input's key %q lies outside the span that it is to replace", keys.Bare(key))
		}
	}
	have.span = s
	if err := t.ingest(ctx, have); err != nil {
		return err
	}
	result := t.saved.SoFar.CloneVT()
	if !t.spec.DryRun {
		result.Deleted = 0 // The ranges count the input's deletions too.
		if err := t.cfg.Protocol.StageDeletions(ctx, t.job.ID(), t.job.Author(), s, func(_ span.Span, deletions uint64) {
			result.Deleted += deletions
			t.job.Report("finding rows to delete", result.Deleted, 0, "rows")
		}); err != nil {
			return err
		}
	}
	t.saved = &wire.ImportCheckpoint{Ingested: result}
	return t.save(ctx, t.saved)
}
