package table

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// IndexShare opens the file, and returns what part of it is the index of its current entries.
func (t *Table) IndexShare() (float64, error) {
	r, err := t.loadRoot(false)
	if err != nil {
		return 0, err
	}
	var bytes int
	for i := range r.current.count {
		bytes += r.current.extent(i).length
	}
	return float64(bytes) / float64(t.DataBytes), nil
}

// These fill the cache ahead of reads. They evict nothing, and stop without an error once it is full or ctx has ended.

// WarmFilter caches the filter. Its pages lie side by side, so few reads fetch them all.
func (t *Table) WarmFilter(ctx context.Context) error {
	r, err := t.loadRoot(false)
	if err != nil {
		return err
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	defer s.forget()
	s.expectSequence(t.DataBytes)
	for i := 0; i < len(r.filter) && ctx.Err() == nil && t.cache.hasRoom(filterPageBytes); i++ {
		content, err := s.read(t, t.filterPage(int64(i)), false)
		if err != nil {
			return err
		}
		page := filterPage(content)
		r.filter[i].fill(t, &page, filterPageBytes)
		r.filter[i].use() // so that a full cache first gives up pages of indexes, which are asked less often
	}
	return nil
}

// WarmIndex caches the index of the current entries within a span.
func (t *Table) WarmIndex(ctx context.Context, within span.Span) error {
	r, err := t.loadRoot(false)
	if err != nil {
		return err
	}
	top := &r.current
	last := min(top.search(within.End, entry.Latest), top.count-1)
	for i := top.search(within.Start, entry.Latest); i <= last && ctx.Err() == nil; i++ {
		// A page takes up to twice as much in memory.
		if !t.cache.hasRoom(2 * int64(top.extent(i).length)) {
			break
		}
		if _, err := t.loadPage(top, i, true, false); err != nil {
			return err
		}
	}
	return nil
}
