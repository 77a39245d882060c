package ingest

import (
	"bytes"
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/sheet"
	"github.com/tallowmere/waybill/internal/base/span"
)

var (
	probeSheetCopied    = probe.New("restore_copied_a_sheet")
	probeSheetsDeclined = probe.New("restore_sheets_sent_again_as_rows")
)

// LargeScale is the scale of which a few blocks fill the bytes that a node may have in flight. As many may go of any larger scale,
// since one at a time would leave the disks idle.
const LargeScale = 4

// SheetWriter is a Writer for users' keys under the rule RESERVE. It sends its rows as sheets, which a range stores without
// unpacking them. One goroutine uses it.
type SheetWriter struct {
	// w keeps the count, and takes the rows of the sheets that go no other way.
	w                      *Writer
	sheetBytes, blockBytes int

	open  sheet.Builder
	block sheets
	// follows says that the open sheet comes after a copied one. It may then grow by half, to take all rows up to the next.
	follows bool
}

// sheets is a block of them, within one range as far as is known.
type sheets struct {
	stored []byte
	span   span.Span
	// rows and size are those of the live rows, unpacked.
	rows uint64
	size int
	// table is about the size of the table that each replica builds in memory. Long keys make it many times that of stored.
	table int
}

// NewSheetWriter returns a writer whose own sheets have about sheetBytes of rows. Its blocks are so many times a Writer's,
// unless the node serves clients, whose writes would wait behind them.
func (p *Protocol) NewSheetWriter(ctx context.Context, id uint64, sheetBytes, scale int) *SheetWriter {
	if p.Throttle.Busy() {
		scale = 1
	}
	return &SheetWriter{w: p.NewWriter(ctx, id, nil), sheetBytes: sheetBytes, blockBytes: scale * p.limits.BlockBytes}
}

// Add is [Writer.Add].
func (s *SheetWriter) Add(key, value, author []byte) error {
	row, room := rows.Entry{Key: key, Value: value, Author: author}, s.sheetBytes
	if s.follows {
		room += room / 2
	}
	if s.open.Size() >= room || !s.open.Takes(&row) {
		s.endSheet()
	}
	if err := s.admit(key, key); err != nil {
		return err
	}
	if err := s.w.entries.add(s.w, key, value); err != nil {
		return err
	}
	s.open.Add(&row)
	s.block.rows, s.block.size = s.block.rows+1, s.block.size+len(key)+len(value)
	return nil
}

// Copy adds a sheet's live rows as they are stored, unless it reports that they must be added one by one.
func (s *SheetWriter) Copy(from *sheet.Sheet) (copied bool, _ error) {
	if needed, err := s.w.entries.needed(s.w); needed || err != nil {
		return false, err
	}
	first, last := from.Key(0), from.LastKey()
	if from.Live.Codec == sheet.Zstd || bytes.Compare(last, s.w.rangeEnd) >= 0 {
		return false, nil
	}
	s.endSheet()
	if err := s.admit(first, last); err != nil {
		return false, err
	}
	probeSheetCopied.Hit()
	s.reserve(len(from.Stored))
	s.block.table += from.TableBytes()
	s.block.stored, s.follows = append(s.block.stored, from.Stored...), true
	s.block.rows, s.block.size = s.block.rows+from.Sum.Rows, s.block.size+from.Live.Bytes+from.Len()*len(last)
	return true, nil
}

// admit makes sure of a block for the keys from first to last, which are thought to lie in one range.
func (s *SheetWriter) admit(first, last []byte) error {
	// Rows that compress very well end a block early, in case it has to be unpacked.
	const mostGrowth = 4
	w := s.w
	if bytes.Compare(first, w.last) <= 0 {
		return api.Errorf(api.Code_INTERNAL, "rows to ingest are out of order: %q after %q", first, w.last)
	}
	full := s.open.Size() == 0 && (s.block.table >= s.blockBytes || s.block.size >= mostGrowth*s.blockBytes)
	if full || bytes.Compare(first, w.rangeEnd) >= 0 {
		if err := s.flush(); err != nil {
			return err
		}
		s.block.span.Start = bytes.Clone(first)
		for r, err := range w.p.router.Ranges(w.ctx, span.Key(s.block.span.Start)) {
			if err != nil {
				return w.failure(err)
			}
			w.rangeEnd = r.Range.End
		}
	}
	w.last = append(w.last[:0], last...)
	return nil
}

func (s *SheetWriter) endSheet() {
	if s.open.Size() == 0 {
		return
	}
	s.reserve(s.open.Size())
	before := len(s.block.stored)
	s.block.stored, s.follows = s.open.AppendTo(s.block.stored, sheet.Plain, sheet.Snappy), false
	s.block.table += len(s.block.stored) - before + len(s.w.last)
	s.open.Reset()
}

// reserve grows the block in few steps.
func (s *SheetWriter) reserve(bytes int) {
	const step = 128
	if need := len(s.block.stored) + bytes; need > cap(s.block.stored) {
		old := s.block.stored
		s.block.stored = append(rows.Bulk(min(step*need, s.blockBytes+bytes)), old...)
		rows.Recycle(old)
	}
}

func (s *SheetWriter) flush() error {
	s.endSheet()
	w, block := s.w, s.block
	if block.rows == 0 {
		return nil
	}
	s.block, block.span.End, w.added = sheets{}, span.Next(w.last), w.added+block.rows
	discount := max(s.blockBytes/(LargeScale*w.p.limits.BlockBytes), 1)
	weight := int64(min(block.table/discount, w.p.limits.InFlightBytes))
	if err := w.p.inFlight.Acquire(w.ctx, weight); err != nil {
		return w.failure(err)
	}
	w.group.Go(func() error {
		defer w.p.inFlight.Release(weight)
		defer rows.Recycle(block.stored)
		return w.sendSheets(block)
	})
	return nil
}

// sendSheets ingests a block: as rows if those are too few for a table of their own, or if the range has split.
func (w *Writer) sendSheets(block sheets) error {
	const leastShare = 16
	if block.size < w.p.limits.BlockBytes/leastShare {
		return w.sendUnpacked(block.stored)
	}
	if w.p.Throttle.Busy() {
		w.p.Throttle.Pay(w.ctx, price(block.size, block.rows, false))
	}
	step := w.step()
	step.Sheets = true
	resp, err := w.p.ingest(w.ctx, step, block.span, block.stored)
	if err != nil {
		return err
	}
	if len(resp.Resume) > 0 {
		probeSheetsDeclined.Hit()
		return w.sendUnpacked(block.stored)
	}
	w.delivered.Add(block.rows)
	return nil
}

func (w *Writer) sendUnpacked(stored []byte) (err error) {
	var one sheet.Sheet
	var block, last []byte
	for count := uint64(0); len(stored) > 0; {
		if stored, err = one.Cut(stored); err == nil {
			err = one.Unpack()
		}
		if err != nil {
			return err
		}
		for row := range one.LiveRows {
			block, count, last = rows.Append(block, rows.Entry{Key: row.Key, Value: row.Value, Author: row.Author}), count+1, row.Key
		}
		if len(block) < w.p.limits.BlockBytes && len(stored) > 0 {
			continue
		}
		if err := w.send(block, count, span.Next(last), func() {}); err != nil {
			return err
		}
		block, count = block[:0], 0
	}
	return nil
}

// Close is [Writer.Close].
func (s *SheetWriter) Close() error {
	unsent := s.flush()
	_, err := s.w.Close()
	return cmp.Or(err, unsent)
}
