package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// An import of rows that have indexes stages their entries too, under its own ID. So they show at its commit, and its abort clears
// them. They always replace, and a row that is skipped leaves a stale one.

// A Writer sorts so many blocks' worth of entries at a time, so that each of their ranges gets a fair piece.
const sortedBlocks = 4

// entries are those of a Writer's rows that have yet to be sent.
type entries struct {
	// known says that indexes, and listed with their IDs, are the import's.
	known   bool
	indexes []*wire.Index
	listed  []uint64

	// packed has the entries end to end, and ends says where each of them stops.
	packed []byte
	ends   []int
	// sent is closed once the last lot has been ingested. One lot is under way at a time, which bounds the memory.
	sent chan struct{}
}

// needed reports whether the Writer's rows need entries. Until it has been asked, the Writer's blocks list no index, and a range
// that has one refuses them.
func (e *entries) needed(w *Writer) (bool, error) {
	if !e.known && w.until == 0 {
		indexes, err := w.p.IndexesOf(w.ctx, w.id)
		if err != nil {
			return false, w.failure(err)
		}
		e.known, e.indexes, e.listed = true, indexes, wire.IndexIDs(indexes)
	}
	return len(e.indexes) > 0, nil
}

// LeaveEntries tells a new Writer that its caller will stage the rows' entries in some indexes. A range that has any other refuses the rows.
// That is far cheaper for many rows, since the ranges must merge a Writer's own lots, which overlap.
func (w *Writer) LeaveEntries(indexes []*wire.Index) {
	w.entries.known, w.entries.listed = true, wire.IndexIDs(indexes)
}

// IndexesOf returns the indexes of an import that has begun.
func (p *Protocol) IndexesOf(ctx context.Context, id uint64) ([]*wire.Index, error) {
	entry, err := p.statuses.get(ctx, id)
	return entry.GetIndexes(), err
}

func (e *entries) add(w *Writer, key, value []byte) error {
	if needed, err := e.needed(w); !needed || keys.IsEntry(key) {
		return err
	}
	for _, x := range e.indexes {
		before := len(e.packed)
		var err error
		if e.packed, err = indexing.Append(e.packed, x, key, value); err != nil {
			return err
		}
		if len(e.packed) > before {
			e.ends = append(e.ends, len(e.packed))
		}
	}
	if len(e.packed) >= sortedBlocks*w.p.limits.BlockBytes {
		return e.flush(w)
	}
	return nil
}

// flush sorts and ingests the entries in the background.
func (e *entries) flush(w *Writer) error {
	if len(e.ends) == 0 {
		return nil
	}
	if e.sent != nil {
		<-e.sent
	}
	lot, start, sent := make([][]byte, len(e.ends)), 0, make(chan struct{})
	for i, end := range e.ends {
		lot[i], start = e.packed[start:end], end
	}
	e.packed, e.ends, e.sent = nil, e.ends[:0], sent
	w.group.Go(func() error {
		defer close(sent)
		slices.SortFunc(lot, bytes.Compare)
		inner := w.p.NewWriter(w.ctx, w.id, nil)
		var err error
		for i := 0; i < len(lot) && err == nil; i++ {
			err = inner.Add(lot[i], nil)
		}
		_, unsent := inner.Close()
		return cmp.Or(err, unsent)
	})
	return context.Cause(w.ctx)
}

// beginWithEntries begins an import in some ranges of rows, and in those of the entries that these ask for. No row is staged yet, so
// the import can still take on any index that it meets. One that comes later waits for its outcome.
func (p *Protocol) beginWithEntries(ctx context.Context, s span.Span, step *wire.ImportStep) error {
	if !s.Overlaps(keys.Users) {
		_, err := p.gradually(ctx, s, step)
		return err
	}
	entry, err := p.statuses.get(ctx, step.Import)
	for lacking := wire.LacksEntries(nil); err == nil; {
		// The entries come first, so that lookups are refused no later than scans (I10).
		if err = p.beginAmongEntries(ctx, entry.GetIndexes(), s, step); err != nil {
			break
		}
		step = step.CloneVT() // Requests that were given up may still have the last one.
		step.Indexes = wire.IndexIDs(entry.GetIndexes())
		if _, err = p.gradually(ctx, s, step); !errors.As(err, &lacking) {
			break
		}
		if entry, err = p.statuses.whileUndecided(ctx, step.Import, func(e *wire.ImportEntry) { addIndexes(e, lacking) }); entry.GetOutcome() != wire.ImportEntry_UNDECIDED {
			return cmp.Or(err, errAborted(step.Import))
		}
	}
	return err
}

// beginAmongEntries takes the step that begins an import among some rows to the entries of their indexes.
func (p *Protocol) beginAmongEntries(ctx context.Context, indexes []*wire.Index, rows span.Span, step *wire.ImportStep) error {
	for _, x := range indexes {
		begin := &wire.ImportStep{Import: step.Import, Step: step.Step, OnExisting: wire.ImportStep_REPLACE, StatusTime: step.StatusTime}
		if step.OnExisting == wire.ImportStep_RESERVE {
			// All the rows, and not only this index's: a range keeps one span for a job, and may have entries of several indexes.
			begin.Fills = wire.NewSpan(rows)
		}
		if _, err := p.gradually(ctx, x.Entries(), begin); err != nil {
			return err
		}
	}
	return nil
}

func hasIndex(e *wire.ImportEntry, x *wire.Index) bool {
	return slices.Contains(wire.IndexIDs(e.GetIndexes()), x.Id)
}

func addIndexes(e *wire.ImportEntry, more []*wire.Index) {
	for _, x := range more {
		if !hasIndex(e, x) {
			e.Indexes = append(e.Indexes, x)
		}
	}
}

// overlap reports whether two imports may have a key in common.
func overlap(a, b *wire.ImportEntry) bool {
	return spanOf(a).Overlaps(spanOf(b)) || slices.ContainsFunc(a.Indexes, func(x *wire.Index) bool { return hasIndex(b, x) })
}

// overAll takes an import's rows and its entries through a step, side by side.
func overAll(ctx context.Context, entry *wire.ImportEntry, take func(context.Context, span.Span, *wire.ImportStep) (tally, error), step *wire.ImportStep) (tally, error) {
	var mu sync.Mutex
	var vote hlc.Timestamp
	var group panics.Group
	for _, x := range entry.Indexes {
		step := step.CloneVT()
		group.Go(func() error {
			sum, err := take(ctx, x.Entries(), step)
			mu.Lock()
			defer mu.Unlock()
			vote = max(vote, sum.vote)
			return err
		})
	}
	sum, err := take(ctx, spanOf(entry), step)
	err = cmp.Or(err, group.Wait())
	sum.vote = max(sum.vote, vote)
	return sum, err
}

// announcing is announce for overAll.
func (p *Protocol) announcing(ctx context.Context, s span.Span, step *wire.ImportStep) (tally, error) {
	return tally{}, p.announce(ctx, s, step)
}

// showEntries takes the ranges of a committed import's entries to its outcome. One that has lost its part drops what is left of that.
// The import is whole all the same, since the index is then filled again.
func (p *Protocol) showEntries(ctx context.Context, entry *wire.ImportEntry, decided hlc.Timestamp) error {
	for _, x := range entry.Indexes {
		err := p.announce(ctx, x.Entries(), &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_COMMIT, Timestamp: entry.Timestamp, StatusTime: decided})
		if outOfStep(err) {
			if err = p.announce(ctx, x.Entries(), &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_FENCE, StatusTime: decided}); err == nil || outOfStep(err) {
				_, err = p.gradually(ctx, x.Entries(), &wire.ImportStep{Import: entry.Id, Step: wire.ImportStep_CLEAR})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recallIndexes gives the status table back the indexes among whose entries a range has an undecided import. If the table
// had lost those, no outcome would reach that range. Such an import cannot commit (I9), so it needs no more than where they lie.
func (m *Mender) recallIndexes(ctx context.Context, imp *command.Import) error {
	var begun []*wire.Index
	for _, s := range imp.Covered() {
		for prefix, id := range keys.IndexesIn(s) {
			if id != 0 {
				begun = append(begun, &wire.Index{Id: id, Prefix: prefix})
			}
		}
	}
	if len(begun) == 0 {
		return nil
	}
	_, err := m.Protocol.statuses.update(ctx, imp.Id, func(e *wire.ImportEntry) bool {
		return slices.ContainsFunc(begun, func(x *wire.Index) bool { return !hasIndex(e, x) })
	}, func(e *wire.ImportEntry) { addIndexes(e, begun) })
	return err
}
