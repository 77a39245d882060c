package lsm

import (
	"slices"

	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// lookup is the slices that may hold a key, in order. Those from next on have not been searched.
type lookup struct {
	slices []*slice
	next   int
	hash   uint64
	// unfiltered is a slice that is searched without asking its filter.
	unfiltered *slice
	brief      bool
}

// Find returns an iterator that is at key, which must not change meanwhile, and cannot move. It reads no table that has
// only older entries than it is asked for. If the key is likely to exist, the lowest level's filter is not worth asking,
// unless a separate run may have it.
func (v View) Find(key []byte, likely bool) *Iterator {
	it := iterators.Get().(*Iterator)
	l, runs := &it.lookup, v.state.used
	it.key, l.hash, l.brief = key, entry.Hash(key), v.Brief
	v.state.active.PrefetchFilter(l.hash)
	for i, lowest := 0, v.state.lowestUsed(); i < len(runs); i++ {
		if v.passes(i) {
			continue
		}
		switch s := runs[i].holding(key); {
		case s == nil:
		case i > lowest:
			// An error comes again in the search.
			if may, err := s.file.MayHold(l.hash, l.brief); may || err != nil {
				l.slices, l.unfiltered = append(l.slices, s), nil
			}
		case i == lowest && likely:
			l.slices, l.unfiltered = append(l.slices, s), s
			it.touched += s.file.TouchIndex(key)
		default:
			l.slices = append(l.slices, s)
			it.touched += s.file.TouchFilter(l.hash)
		}
	}
	it.findInBuffer(v.state.active, v.end)
	for _, b := range v.state.frozen {
		it.findInBuffer(b, b.End())
	}
	return it
}

func (it *Iterator) findInBuffer(b *buffer.Buffer, end buffer.Position) {
	if end == 0 || !b.MayHold(it.lookup.hash) {
		return
	}
	if over := it.overBuffer(b, end); over.Find(it.key) {
		it.addHere(over)
	}
}

func (it *Iterator) addHere(s source) {
	it.here, it.inputs = append(it.here, len(it.inputs)), append(it.inputs, input{source: s})
}

// searchOn adds the lookup's next table that has the key, unless none can have a newer entry than was found.
func (it *Iterator) searchOn(found bool, at uint64) bool {
	l := &it.lookup
	for l.next < len(l.slices) && it.err == nil {
		if found && !slices.ContainsFunc(l.slices[l.next:], func(s *slice) bool { return s.file.Newest > at }) {
			return false
		}
		s, mayHold := l.slices[l.next], true
		l.next++
		if s != l.unfiltered {
			mayHold, it.err = s.file.MayHold(l.hash, l.brief)
		}
		if !mayHold {
			continue
		}
		over := it.overRun(nil)
		over.Brief = l.brief
		over.Reset(&s.file.Table, s.Span)
		if over.Find(it.key) {
			it.addHere(over)
			return true
		}
		it.err = over.Err()
	}
	return false
}
