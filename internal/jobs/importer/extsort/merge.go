package extsort

import (
	"container/heap"
	"context"
	"slices"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// cursor gives rows in order.
type cursor interface {
	// next returns a row that is valid until the following call, or nil at the end.
	next() (*Row, error)
}

func drain(c cursor, take func(*Row) error, breaks *pace.Breaks) error {
	for ; ; breaks.Did(1) {
		row, err := c.next()
		if row == nil {
			return err
		}
		if err := take(row); err != nil {
			return err
		}
	}
}

// reduce merges runs until at most so many are left. Even if it fails, those that it returns hold every row.
func (s *Scratch) reduce(ctx context.Context, runs []*run, most int) (_ []*run, err error) {
	for len(runs) > most && err == nil {
		workers, ctx := panics.WithContext(ctx)
		workers.SetLimit(s.Workers)
		groups := slices.Collect(slices.Chunk(runs, min((len(runs)+most-1)/most, s.FanIn)))
		for i := range groups {
			workers.Go(func() (err error) {
				groups[i], err = s.mergeRuns(ctx, groups[i])
				return err
			})
		}
		err = workers.Wait()
		runs = slices.Concat(groups...)
	}
	return runs, err
}

// mergeRuns replaces a group of runs with one, or else returns it as it was.
func (s *Scratch) mergeRuns(ctx context.Context, group []*run) ([]*run, error) {
	if len(group) == 1 {
		return group, nil
	}
	m, err := openMerge(ctx, group)
	if err != nil {
		return group, err
	}
	merged := []*run{s.newRun()}
	err = merged[0].write(ctx, m, s.breaks())
	m.close()
	if err != nil {
		removeRuns(merged)
		return group, err
	}
	removeRuns(group)
	return merged, nil
}

// merge is a cursor over several others.
type merge struct {
	ctx   context.Context
	files []*runCursor
	heads heads
	given uint64
}

func openMerge(ctx context.Context, runs []*run, cursors ...cursor) (_ *merge, err error) {
	m := &merge{ctx: ctx}
	defer func() {
		if err != nil {
			m.close()
		}
	}()
	for _, r := range runs {
		file, err := r.open()
		if err != nil {
			return nil, err
		}
		m.files, cursors = append(m.files, file), append(cursors, file)
	}
	for _, c := range cursors {
		row, err := c.next()
		if err != nil {
			return nil, err
		}
		if row != nil {
			heap.Push(&m.heads, head{row, c})
		}
	}
	return m, nil
}

func (m *merge) next() (*Row, error) {
	const checkEvery = 1024
	if m.given%checkEvery == 0 && m.ctx.Err() != nil {
		return nil, m.ctx.Err()
	}
	if m.given > 0 && len(m.heads) > 0 {
		row, err := m.heads[0].from.next()
		if err != nil {
			return nil, err
		}
		if row == nil {
			heap.Pop(&m.heads)
		} else {
			m.heads[0].row = row
			heap.Fix(&m.heads, 0)
		}
	}
	if len(m.heads) == 0 {
		return nil, nil
	}
	m.given++
	return m.heads[0].row, nil
}

func (m *merge) close() {
	for _, c := range m.files {
		_ = c.file.Close() // It was only read.
	}
}

type head struct {
	row  *Row
	from cursor
}

// heads is a heap of each cursor's next row.
type heads []head

func (h heads) Len() int           { return len(h) }
func (h heads) Less(i, j int) bool { return compareRows(h[i].row, h[j].row) < 0 }
func (h heads) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)        { *h = append(*h, x.(head)) }

func (h *heads) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
