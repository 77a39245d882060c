package restore

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeIntroductionDeleted = probe.New("standby_deleted_what_an_introduction_lacks")

// mirrorOf returns what makes a unit a standby's, or nil for a restore's.
func mirrorOf(stretch *chain.Stretch, unit span.Span) *wire.Mirror {
	if stretch == nil {
		return nil
	}
	mirror := &wire.Mirror{Since: stretch.Since}
	if stretch.Introduced != nil {
		mirror.Introduced = chain.Clip(stretch.Introduced, unit)
	}
	return mirror
}

// mirrorUnit is RestoreUnit for a standby. Its sum is that of the first load's rows.
func (s *Service) mirrorUnit(ctx context.Context, src pack.Source, req *wire.RestoreUnitRequest) (*wire.RestoreSum, error) {
	var sum fingerprint.Sum
	store := func(versions iter.Seq2[rows.Entry, error]) (err error) {
		w := s.cfg.Protocol.NewMirror(ctx, req.Import, req.Plan.AsOf)
		for v, failure := range versions {
			err = failure
			if err == nil {
				err = w.Mirror(v)
			}
			if err != nil {
				break
			}
			if req.Mirror.Since == 0 && keys.Users.Contains(v.Key) {
				sum.Add(keys.Bare(v.Key), v.Value)
			}
		}
		_, closeErr := w.Close()
		return cmp.Or(err, closeErr)
	}
	versions := liveRows(ctx, src, req.Plan)
	if req.Mirror.Since != 0 {
		versions = archive.VersionsAfter(ctx, src, req.Plan, req.Mirror.Since)
	}
	for _, introduced := range chainpb.Set(req.Mirror.Introduced.GetSpans()) {
		own := s.cfg.ownRows(ctx, introduced, req.Mirror.Since)
		if err := store(corrections(own, liveRows(ctx, src, chain.Clip(req.Mirror.Introduced, introduced)), req.Mirror.Since+1)); err != nil {
			return nil, err
		}
	}
	err := store(versions)
	return encodeSum(sum), err
}

// ownRows yields what the standby had stored at a time. It surveys, since a scan is refused the past of keys that came late.
func (c Config) ownRows(ctx context.Context, rest span.Span, at uint64) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		for len(rest.Start) > 0 {
			page, err := c.DB.Router().Do(ctx, &wire.Request{Key: rest.Start, End: rest.End, Scan: &wire.Scan{Timestamp: at, Survey: true}})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
			rest.Start = page.Resume
		}
	}
}

// liveRows is a plan's state without the outcomes that a restore in the primary has ended (X6).
func liveRows(ctx context.Context, src pack.Source, plan *chainpb.Plan) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		replaced := lastReplacement(plan)
		for e, err := range archive.State(ctx, src, plan) {
			if (err != nil || e.Timestamp >= replaced || !keys.Txns.Contains(e.Key)) && !yield(e, err) {
				return
			}
		}
	}
}

// corrections yields the versions at a time that turn a standby's own rows into the wanted ones. An introduction holds no
// earlier deletions, so a key that it lacks must be deleted, while the versions that the standby has stay (S4).
func corrections(own iter.Seq2[*wire.Row, error], wanted iter.Seq2[rows.Entry, error], at uint64) iter.Seq2[rows.Entry, error] {
	return func(yield func(rows.Entry, error) bool) {
		next, stop := iter.Pull2(own)
		defer stop()
		row, ownErr, more := next()
		// deleteBefore deletes the standby's rows before a key or, if that is nil, all that are left.
		deleteBefore := func(key []byte) bool {
			for ; more && (ownErr != nil || key == nil || bytes.Compare(row.Key, key) < 0); row, ownErr, more = next() {
				if ownErr != nil {
					yield(rows.Entry{}, ownErr)
					return false
				}
				probeIntroductionDeleted.Hit()
				if !yield(rows.Entry{Key: row.Key, Timestamp: at, Deleted: true}, nil) {
					return false
				}
			}
			return true
		}
		for e, err := range wanted {
			if err != nil {
				yield(e, err)
				return
			}
			if !deleteBefore(e.Key) {
				return
			}
			has := more && bytes.Equal(row.Key, e.Key)
			e.Timestamp = at
			if (!has || !bytes.Equal(row.Value, e.Value)) && !yield(e, nil) {
				return
			}
			if has {
				row, ownErr, more = next()
			}
		}
		deleteBefore(nil)
	}
}
