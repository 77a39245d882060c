package index

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
)

// A standby's rows arrive without entries, and its marks bind only the writes after its promotion. So there a backfill does not end:
// it goes on to give entries to each version that the standby shows. That holds up neither the standby nor its promotion (N6).

const followEvery = 100 * time.Millisecond

// shown returns the present of the index's first range, and whether that is a standby's.
func (f *backfill) shown(ctx context.Context) (_ hlc.Timestamp, standby bool, _ error) {
	first := span.Key(f.index.Rows().Start)
	resp, err := f.DB.Router().Do(ctx, &wire.Request{Key: first.Start, End: first.End, Observe: &wire.Observe{}})
	return resp.GetTimestamp(), resp.GetStandby(), err
}

// snapshot returns the time as of which to fill, which is zero for the present. In a standby, a range's own may lie before the versions that are followed.
func (f *backfill) snapshot(ctx context.Context) (hlc.Timestamp, error) {
	if f.saved.Since == 0 {
		return 0, nil
	}
	at, _, err := f.shown(ctx)
	return max(at, f.saved.Since), err
}

// awaitStandby notes from when a standby's versions must be followed. Before the index was whole in the primary, some row may not have fitted it.
func (f *backfill) awaitStandby(ctx context.Context) error {
	for {
		at, standby, err := f.shown(ctx)
		if err != nil || !standby {
			return err
		}
		if at >= f.sourceWhole {
			f.saved.Since = at
			return nil
		}
		f.job.Report("waiting for the standby", 0, 0, "")
		if err := f.pause(ctx); err != nil {
			return err
		}
	}
}

func (f *backfill) pause(ctx context.Context) error {
	if err := f.job.Survived(ctx); err != nil {
		return err
	}
	return pace.Wait(ctx, followEvery)
}

// follow returns once the cluster is no standby, and all that it has mirrored has entries.
func (f *backfill) follow(ctx context.Context) error {
	for published := false; f.saved.Since != 0; published = true {
		at, standby, err := f.shown(ctx)
		if err == nil && (at > f.saved.Since || !published) {
			err = f.catchUp(ctx, max(at, f.saved.Since), standby)
		}
		if err != nil || !standby {
			return err
		}
		f.job.Report("following the standby", f.saved.Rows, 0, "rows")
		if err := f.pause(ctx); err != nil {
			return err
		}
	}
	return nil
}

// catchUp gives entries to the versions up to a time and, in a standby, lets lookups go so far.
func (f *backfill) catchUp(ctx context.Context, until hlc.Timestamp, standby bool) error {
	err := f.fill(ctx)
	if err == nil {
		err = f.putChanges(ctx, until)
	}
	if api.HasCode(err, api.Code_NOT_COVERED) { // The job has fallen behind the history, and fills the index again.
		f.saved.Key, f.saved.Rows, f.saved.Since = f.index.Rows().Start, 0, until
		f.saved.Read = max(f.saved.Read, until)
	}
	if err != nil {
		return err
	}
	if f.saved.Since = until; standby && f.saved.Read <= until {
		_, err = f.edit(ctx, f.index, func(record *wire.IndexRecord) {
			if until >= record.Mirror.GetThrough() { // An earlier owner may be late.
				record.Mirror = &wire.IndexMirror{From: f.saved.Read, Through: until, EntriesAt: f.saved.Written}
			}
		})
	}
	if err != nil {
		return err
	}
	return f.save(ctx)
}

func (f *backfill) putChanges(ctx context.Context, until hlc.Timestamp) error {
	return f.putFor(ctx, f.index.Rows(), until, func(v rows.Entry) ([]byte, error) { return indexing.Append(nil, f.index, v.Key, v.Value) })
}

// putFor puts the entry, unless that is nil, for each of a span's versions that has yet to be followed, up to a time.
func (f *backfill) putFor(ctx context.Context, keys span.Span, until hlc.Timestamp, entryOf func(rows.Entry) ([]byte, error)) error {
	var entries [][]byte
	err := f.DB.Router().Each(ctx, keys, 1, func(span.Span) *wire.Request {
		return &wire.Request{Export: &wire.Export{Start: f.saved.Since, End: until}}
	}, func(_ span.Span, page *wire.Response) error {
		for version, err := range rows.All(page.Block) {
			var entry []byte
			if err == nil {
				entry, err = entryOf(version)
			}
			if err != nil {
				return err
			}
			if entry != nil {
				entries = append(entries, entry)
			}
		}
		if len(entries) < sortedAtOnce {
			return nil
		}
		full := entries
		entries = nil
		return f.put(ctx, full)
	})
	if err != nil {
		return err
	}
	return f.put(ctx, entries)
}
