package pack

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
)

// Layout says what a Writer's blocks of versions are made of. The zero Layout is that of backup formats up to 4.
type Layout struct {
	Sheets bool
	// StateBytes is for a link that holds a whole state. Its sheets then have about that size and a fingerprint each, so that a
	// restore can copy them. With zero, each block is one sheet, made as small as is worth the time.
	StateBytes int
}

// zstd takes a restore longer to read than Snappy, so it must save one part in zstdSaving. One block in zstdTrials is packed both ways.
const zstdSaving, zstdTrials = 8, 32

// sheetWriter is what a Writer has of its open block, beyond the sheets that are finished.
type sheetWriter struct {
	open sheet.Builder
	// finished is the Size of those.
	finished int
	codec    sheet.Codec
	blocks   int
}

func (w *Writer) addToSheet(ctx context.Context, e *rows.Entry, hash fingerprint.Sum) error {
	if e.Attributes != 0 || len(e.Key) == 0 {
		return api.Errorf(api.Code_INTERNAL, "a sheet cannot hold the version of %q at %d", e.Key, e.Timestamp)
	}
	s, stateBytes := &w.sheets, w.limits.Layout.StateBytes
	if stateBytes > 0 && s.open.Size() >= stateBytes || !s.open.Takes(e) {
		w.endSheet()
	}
	if err := w.note(e, s.finished+s.open.Size() == 0); err != nil {
		return err
	}
	if live := s.open.Add(e); live && stateBytes > 0 && keys.IsUser(e.Key) {
		if hash.Rows == 0 {
			hash.Add(keys.Bare(e.Key), e.Value)
		}
		s.open.Sum.Merge(hash)
	}
	// A state's block ends with a whole sheet, since a restore makes a block of a table from each.
	if s.finished+s.open.Size() < w.limits.BlockBytes || s.open.Size() < min(stateBytes, w.limits.BlockBytes) {
		return nil
	}
	return w.endBlock(ctx)
}

func (w *Writer) endSheet() {
	s, start := &w.sheets, len(w.block)
	switch {
	case s.open.Size() == 0:
		return
	case w.limits.Layout.StateBytes > 0:
		w.block = s.open.AppendTo(w.block, sheet.Snappy, sheet.Snappy)
	case s.blocks%zstdTrials != 0:
		w.block = s.open.AppendTo(w.block, s.codec, s.codec)
	default:
		w.block, s.codec = s.open.AppendTo(w.block, sheet.Snappy, sheet.Snappy), sheet.Snappy
		w.compressed = s.open.AppendTo(w.compressed[:0], sheet.Zstd, sheet.Zstd)
		if quick := len(w.block) - start; len(w.compressed) <= quick-quick/zstdSaving {
			w.block, s.codec = append(w.block[:start], w.compressed...), sheet.Zstd
		}
	}
	s.finished, s.blocks = s.finished+s.open.Size(), s.blocks+1
	s.open.Reset()
}

// nextInSheet moves to the next version of a block of sheets.
func (r *Reader) nextInSheet() bool {
	if r.read < r.sheet.Len() {
		r.sheet.Read(r.read, &r.Entry)
		r.read, r.Shared = r.read+1, min(r.Shared, r.sheet.Shared(r.read))
		r.sheet.Prefetch(&r.Entry, r.read)
		return true
	}
	r.keepKey()
	lastKey, lastTime := r.Entry.Key, r.Entry.Timestamp
	var err error
	if r.rest, err = r.sheet.Cut(r.rest); err == nil {
		err = r.sheet.Unpack()
	}
	if api.HasCode(err, api.Code_REFUSED) {
		r.err = api.Errorf(api.Code_REFUSED, "in %s, %v", r.ref.Object, err)
		return false
	}
	if err == nil {
		r.sheet.Read(0, &r.Entry)
	}
	switch bounds := r.ref.Span(); {
	case err != nil || lastKey != nil && !follows(&r.Entry, lastKey, lastTime):
		r.err = damaged(r.ref, "holds malformed or unordered versions")
	case !bounds.Contains(r.sheet.Key(0)) || !bounds.Contains(r.sheet.LastKey()):
		r.err = damaged(r.ref, "holds keys outside its bounds")
	}
	r.read, r.Shared = 1, min(r.Shared, keys.Shared(lastKey, r.Entry.Key))
	return r.err == nil
}

// Sheet returns the sheet that the current version is the first of, if it has a fingerprint and all its keys are wanted.
func (r *Reader) Sheet() *sheet.Sheet {
	if r.read != 1 || !r.sheet.Summed || !r.wanted && !r.want[0].Contains(r.sheet.LastKey()) {
		return nil
	}
	return &r.sheet
}

// SkipSheet moves to the last version of that sheet.
func (r *Reader) SkipSheet() {
	r.read = r.sheet.Len()
	r.sheet.Read(r.read-1, &r.Entry)
}

// CheckSheet fails if the current version is the first of a sheet whose fingerprint is wrong.
func (r *Reader) CheckSheet() error {
	if r.read != 1 || !r.sheet.Summed {
		return nil
	}
	var sum fingerprint.Sum
	for e := range r.sheet.LiveRows {
		sum.Add(keys.Bare(e.Key), e.Value)
	}
	if sum != r.sheet.Sum {
		return damaged(r.ref, "holds rows that differ from their fingerprint")
	}
	return nil
}
