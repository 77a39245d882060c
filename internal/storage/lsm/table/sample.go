package table

import (
	"bytes"
	"sort"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// EntryAt returns the key and timestamp of the entry that a byte of the file is charged to. A block's bytes are shared
// among its entries by their sizes. The key is nil for a byte of an index.
func (t *Table) EntryAt(offset int64) (key []byte, ts uint64, err error) {
	at, err := t.blockAt(offset)
	if err != nil || at.length == 0 {
		return nil, 0, err
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	defer s.forget()
	if err := s.load(t, at, false); err != nil {
		return nil, 0, err
	}
	within := int((offset - at.offset) * int64(s.size()) / int64(at.length))
	i := sort.Search(s.len()-1, func(i int) bool {
		return (i+1)*entry.Size(0, 0)+int(s.heads[i+1].key)+s.valueStart(i+1) > within
	})
	return bytes.Clone(s.key(i)), s.heads[i].timestamp, nil
}

// blockAt returns the block of either stream that holds a byte, or an empty extent. A page follows the blocks that it lists.
func (t *Table) blockAt(offset int64) (extent, error) {
	r, err := t.loadRoot(false)
	if err != nil {
		return extent{}, err
	}
	for _, top := range []*index{&r.current, &r.history} {
		i := top.endingAfter(offset)
		if i == top.count {
			continue
		}
		page, err := t.loadPage(top, i, false, false)
		if err != nil {
			return extent{}, err
		}
		if i = page.endingAfter(offset); i < page.count && page.extent(i).offset <= offset {
			return page.extent(i), nil
		}
	}
	return extent{}, nil
}

func (x *index) endingAfter(offset int64) int {
	return sort.Search(x.count, func(i int) bool { return x.extent(i).end() > offset })
}
