package table

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Scout goes ahead of a read, and brings what that will need of a table's filter or index into the processor's cache. It changes
// nothing, and gives up at a page that is not in memory.
//
// Making one asks for the way to the page, and Finish for the place in it. If many are made before any is finished, they wait for
// memory together.
type Scout struct {
	filter *slot[filterPage]
	hash   uint64
	page   *index
	key    []byte
}

// ScoutFilter goes ahead of MayHold.
func (t *Table) ScoutFilter(hash uint64) (s Scout) {
	if r := t.root.Load(); r != nil {
		s.filter, s.hash = &r.filter[pageOf(hash, int64(len(r.filter)))], hash
		prefetch.Shared(s.filter)
	}
	return s
}

// ScoutIndex goes ahead of a seek.
func (t *Table) ScoutIndex(key []byte) (s Scout) {
	if r := t.root.Load(); r != nil {
		prefetch.Struct(&t.file)
		prefetch.Slice(r.current.pages)
		if i := r.current.search(key, entry.Latest); i < len(r.current.pages) {
			if s.page, s.key = r.current.pages[i].page.Load(), key; s.page != nil {
				prefetch.Between(&s.page.prefix, &s.page.timestamps)
			}
		}
	}
	return s
}

// Finish takes the second step.
func (s *Scout) Finish() {
	if s.page != nil {
		rest, _ := bytes.CutPrefix(s.key, s.page.prefix)
		_, group := s.page.group(entry.Abbreviate(rest))
		prefetch.Slice(group[:len(group):len(group)])
	} else if s.filter != nil {
		if page := s.filter.page.Load(); page != nil {
			line, _ := page.line(s.hash)
			prefetch.Shared(line)
		}
	}
}
