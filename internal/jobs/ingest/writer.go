package ingest

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeBlockCut = probe.New("import_block_taken_in_part")

// Counts says what would become of a Writer's rows if their keys did not change before the commit.
type Counts struct {
	Written, Skipped uint64
}

// ExistsError is the failure of a Writer or commit that met a live row.
type ExistsError struct {
	Key []byte
	// Origin is what the import's row for that key was added with.
	Origin uint64
}

// existsIn returns the ExistsError that a step was answered with, or nil.
func existsIn(resp *wire.Response) error {
	if len(resp.Rows) == 0 {
		return nil
	}
	return &ExistsError{Key: resp.Rows[0].Key, Origin: resp.Origin}
}

// Unwrap gives the error its code.
func (e *ExistsError) Unwrap() error {
	return api.Errorf(api.Code_ALREADY_EXISTS, "key %q already exists", keys.Bare(e.Key))
}

func (e *ExistsError) Error() string { return e.Unwrap().Error() }

// Writer packs rows into blocks, one range's at a time, and ingests them in the background.
// One goroutine uses it. An import may have many Writers, for different keys.
type Writer struct {
	// Author is that of the rows that are added next.
	Author []byte

	p        *Protocol
	ctx      context.Context
	group    *panics.Group
	id       uint64
	progress func(rows uint64)
	// until, unless zero, makes the rows a standby's versions up to that time.
	until hlc.Timestamp

	block    []byte
	inBlock  uint64
	added    uint64
	last     []byte // the last key added
	rangeEnd []byte // where its range is thought to end

	// answered is closed once the first block has had an answer, and nil until that block is sent. amongLive
	// is what the latest answer said.
	answered  chan struct{}
	amongLive atomic.Bool

	delivered, skipped atomic.Uint64

	entries entries
}

// answer is what a range said of an import's block. The import's next Writer on the node goes by it.
type answer struct {
	id        uint64
	amongLive bool
}

// NewWriter returns a Writer for an import that has begun. Unless it is nil, progress is told of each
// further number of rows that ranges have taken, from several goroutines.
func (p *Protocol) NewWriter(ctx context.Context, id uint64, progress func(rows uint64)) *Writer {
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(rangesAtOnce)
	w := &Writer{p: p, ctx: ctx, group: group, id: id, progress: progress}
	if last := p.lastAnswer.Load(); last != nil && last.id == id {
		w.answered = make(chan struct{})
		close(w.answered)
		w.amongLive.Store(last.amongLive)
	}
	return w
}

// Add copies one row, whose key must be above all earlier ones. It waits while too much is in flight.
func (w *Writer) Add(key, value []byte) error { return w.add(&rows.Entry{Key: key, Value: value}) }

// AddFrom is Add for a row whose origin an ExistsError should give. That is stored with the row, as a varint.
func (w *Writer) AddFrom(origin uint64, key, value []byte) error {
	return w.add(new(rows.Entry{Key: key, Value: value}.WithOrigin(origin)))
}

// Delete is Add for a deletion. It counts as written, whatever the import's rule.
func (w *Writer) Delete(key []byte) error { return w.add(new(rows.Deletion(key))) }

func (w *Writer) add(row *rows.Entry) error {
	key := row.Key
	row.Author = w.Author
	if order := bytes.Compare(key, w.last); order < 0 || order == 0 && w.until == 0 {
		return api.Errorf(api.Code_INTERNAL, "rows to ingest are out of order: %q after %q", keys.Veiled(key), keys.Veiled(w.last))
	}
	if err := w.entries.add(w, key, row.Value); err != nil {
		return err
	}
	if len(w.block) >= w.p.limits.BlockBytes || bytes.Compare(key, w.rangeEnd) >= 0 {
		if err := w.startBlock(key); err != nil {
			return err
		}
	}
	w.reserve(len(key) + len(row.Value) + len(row.Author))
	w.block = row.AppendTo(w.block)
	w.added, w.inBlock = w.added+1, w.inBlock+1
	w.last = append(w.last[:0], key...)
	return nil
}

// reserve grows the block in few steps, where append would copy it five times over.
func (w *Writer) reserve(rowBytes int) {
	const head, step = 32, 16
	if need := len(w.block) + head + rowBytes; need > cap(w.block) {
		w.block = append(rows.Bulk(min(step*need, w.p.limits.BlockBytes+2*(head+rowBytes))), w.block...)
	}
}

func (w *Writer) startBlock(first []byte) error {
	// The next block is likely to be as large as this one.
	size := len(w.block)
	if err := w.flush(); err != nil {
		return err
	}
	w.block = rows.Bulk(min(size+size/8, w.p.limits.BlockBytes+w.p.limits.BlockBytes/64))
	for r, err := range w.p.router.Ranges(w.ctx, span.Key(bytes.Clone(first))) {
		if err != nil {
			return w.failure(err)
		}
		w.rangeEnd = r.Range.End
	}
	return nil
}

// failure prefers the error of a block under way, which cancels w.ctx, to the errors that follow from it.
func (w *Writer) failure(err error) error {
	if cause := context.Cause(w.ctx); cause != nil {
		return cause
	}
	return err
}

func (w *Writer) flush() error {
	if len(w.block) == 0 {
		return nil
	}
	weight := int64(min(len(w.block), w.p.limits.InFlightBytes))
	if err := w.p.inFlight.Acquire(w.ctx, weight); err != nil {
		return w.failure(err)
	}
	block, count, end := w.block, w.inBlock, span.Next(w.last)
	w.block, w.inBlock = nil, 0
	// The first block goes alone, to find out whether a burst would get in the way of transactions.
	heard := func() {}
	if w.answered == nil {
		w.answered = make(chan struct{})
		heard = sync.OnceFunc(func() { close(w.answered) })
	} else {
		<-w.answered
	}
	w.group.Go(func() error {
		defer w.p.inFlight.Release(weight)
		defer heard()
		defer rows.Recycle(block)
		return w.send(block, count, end, heard)
	})
	return nil
}

// send ingests a block of so many rows, in several pieces if its range has split or has live rows.
func (w *Writer) send(block []byte, left uint64, end []byte, heard func()) error {
	for gently := w.amongLive.Load(); len(block) > 0; {
		resp, covered, err := w.sendPiece(block, end, gently)
		if err != nil {
			return err
		}
		if err := existsIn(resp); err != nil {
			return err
		}
		gently = resp.AmongLive
		w.amongLive.Store(gently)
		w.p.lastAnswer.Store(&answer{w.id, gently})
		heard()
		if len(resp.Resume) > 0 {
			probeBlockCut.Hit()
			covered = resp.Resume
		}
		count := left
		if bytes.Compare(covered, end) >= 0 {
			block = nil
		} else if count, block, err = dropBelow(block, covered); err != nil {
			return err
		}
		left -= count
		w.delivered.Add(count)
		w.skipped.Add(resp.Skipped)
		if w.progress != nil {
			w.progress(count)
		}
	}
	return nil
}

// sendPiece offers a block that ends at end or, gently, its first few rows. It returns where the offer ended.
func (w *Writer) sendPiece(block, end []byte, gently bool) (*wire.Response, []byte, error) {
	first, _, err := rows.Cut(block)
	if err != nil {
		return nil, nil, err
	}
	if gently {
		var next []byte
		if block, next, err = rows.Head(block, w.pieceBytes(block)); err != nil {
			return nil, nil, err
		}
		if next != nil {
			end = bytes.Clone(next)
		}
		if err := w.p.gentle.Acquire(w.ctx, 1); err != nil {
			return nil, nil, err
		}
		defer w.p.gentle.Release(1)
	}
	if w.p.Throttle.Busy() {
		count, _, _ := dropBelow(block, end) // The range finds any damage.
		w.p.Throttle.Pay(w.ctx, price(len(block), count, gently))
	}
	resp, err := w.p.ingest(w.ctx, w.step(), span.Span{Start: bytes.Clone(first.Key), End: end}, block)
	return resp, end, err
}

// pieceBytes is about how much of a block a range takes at once among live rows.
func (w *Writer) pieceBytes(block []byte) int {
	const inTables, inBatches = 4, 32
	if w.until == 0 && w.p.Has != nil && w.p.Has(protocol.SeparateRuns) && !rows.OnlyDeletions(block) {
		return max(w.p.limits.BlockBytes/inTables, 1)
	}
	return max(w.p.limits.BlockBytes/inBatches, 1)
}

// dropBelow counts a block's rows below a key, and returns the others.
func dropBelow(block, key []byte) (count uint64, rest []byte, err error) {
	for entry := new(rows.Entry); len(block) > 0; {
		after, err := entry.Cut(block)
		if err != nil {
			return 0, nil, err
		}
		if bytes.Compare(entry.Key, key) >= 0 {
			break
		}
		count, block = count+1, after
	}
	return count, block, nil
}

// Close waits for every block, and must be called even after an error. It succeeds only if ranges
// have durably taken or skipped every row that was added.
func (w *Writer) Close() (Counts, error) {
	unsent := cmp.Or(w.flush(), w.entries.flush(w))
	if err := w.group.Wait(); err != nil {
		return Counts{}, err
	}
	if unsent != nil {
		return Counts{}, unsent
	}
	added, delivered, skipped := w.added, w.delivered.Load(), w.skipped.Load()
	if delivered != added || skipped > delivered {
		return Counts{}, api.Errorf(api.Code_INTERNAL, "of %d rows, ranges took %d and skipped %d of those", added, delivered, skipped)
	}
	return Counts{Written: delivered - skipped, Skipped: skipped}, nil
}
