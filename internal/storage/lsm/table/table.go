package table

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Table is a finished file. It is opened when it is read, and is safe for concurrent use.
//
// A call that is told to be brief fails with ErrWouldWait rather than wait for the disk.
type Table struct {
	root atomic.Pointer[root]
	Info
	file   handle
	fs     vfs.FS
	path   string
	cache  *Cache
	damage atomic.Pointer[Damage]
	// pages is its part of the cache.
	pages tenant
}

// root is the way to all of a table's cached pages. It is a three-thousandth of the table's size, and stays once it
// is read: in a store whose roots outgrew the cache, most reads would load one.
type root struct {
	filter           []slot[filterPage]
	current, history index
}

// Init makes t the table in a file, without touching the disk.
func (t *Table) Init(disk vfs.FS, path string, info Info, cache *Cache) {
	t.Info, t.fs, t.path, t.cache = info, disk, path, cache
}

// Close closes the file, if it is open, and gives up the cached pages.
func (t *Table) Close() {
	t.file.evict()
	t.root.Store(nil)
	t.cache.pages.leave(&t.pages)
}

// scratch is memory for reading one block.
type scratch struct {
	reader
	block
}

func (s *scratch) forget() {
	s.reader.forget()
	s.block.forget()
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// load reads and parses a block.
func (s *scratch) load(t *Table, at extent, brief bool) error {
	content, err := s.read(t, at, brief)
	if err == nil && !s.parse(content) {
		return t.damaged(at.offset)
	}
	return err
}

func (t *Table) readIndex(into *index, at extent, brief bool) error {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	defer s.forget()
	err := s.load(t, at, brief)
	if err == nil && !into.parse(&s.block) {
		return t.damaged(at.offset)
	}
	return err
}

func (t *Table) loadRoot(brief bool) (*root, error) {
	if r := t.root.Load(); r != nil {
		return r, nil
	} else if brief {
		return nil, ErrWouldWait
	}
	r := &root{filter: make([]slot[filterPage], t.FilterPages)}
	if err := t.readTop(&r.current, t.Current); err != nil {
		return nil, err
	}
	if err := t.readTop(&r.history, t.History); err != nil {
		return nil, err
	}
	t.root.CompareAndSwap(nil, r)
	return cmp.Or(t.root.Load(), r), nil
}

func (t *Table) readTop(top *index, at Location) error {
	if at == 0 {
		return nil
	}
	err := t.readIndex(top, at.before(t.DataBytes), false)
	top.pages = make([]slot[index], top.count)
	return err
}

// loadPage returns what item i of a top index locates. If that has to be read, keep says whether to cache it.
func (t *Table) loadPage(top *index, i int, keep, brief bool) (*index, error) {
	if page := top.pages[i].get(); page != nil {
		return page, nil
	}
	page := new(index)
	if err := t.readIndex(page, top.extent(i), brief); err != nil {
		return nil, err
	}
	if keep {
		top.pages[i].fill(t, page, page.bytes())
	}
	return page, nil
}

// MayHold reports false only if the table has no key with that entry.Hash.
func (t *Table) MayHold(hash uint64, brief bool) (bool, error) {
	r, err := t.loadRoot(brief)
	if err != nil {
		return false, err
	}
	i := pageOf(hash, int64(len(r.filter)))
	page := r.filter[i].get()
	if page == nil {
		if page, err = t.readFilter(i, brief); err != nil {
			return false, err
		}
		r.filter[i].fill(t, page, filterPageBytes)
	}
	return page.mayHold(hash), nil
}

// TouchFilter starts to fetch from memory what MayHold would read, and returns a byte of it. Several tables' fetches
// overlap if nothing depends on those bytes.
func (t *Table) TouchFilter(hash uint64) byte {
	if r := t.root.Load(); r != nil {
		if page := r.filter[pageOf(hash, int64(len(r.filter)))].page.Load(); page != nil {
			line, _ := page.line(hash)
			return line[0]
		}
	}
	return 0
}

// TouchIndex is TouchFilter for the page of the index that a seek to key would read.
func (t *Table) TouchIndex(key []byte) byte {
	if r := t.root.Load(); r != nil {
		if i := r.current.search(key, entry.Latest); i < len(r.current.pages) {
			if page := r.current.pages[i].page.Load(); page != nil {
				prefetch.Shared(page)
				return byte(page.starts[0])
			}
		}
	}
	return 0
}

func (t *Table) filterPage(i int64) extent {
	const stored = filterPageBytes + checksumBytes
	return extent{t.DataBytes + i*stored, stored}
}

func (t *Table) readFilter(i int64, brief bool) (*filterPage, error) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	defer s.forget()
	content, err := s.read(t, t.filterPage(i), brief)
	if err != nil {
		return nil, err
	}
	page := filterPage(content)
	return &page, nil
}

// Offset estimates how many of DataBytes hold the keys before key. A block counts as its last key's.
func (t *Table) Offset(key []byte) (int64, error) {
	r, err := t.loadRoot(false)
	if err != nil {
		return 0, err
	}
	i := r.current.search(key, entry.Latest)
	if i == r.current.count {
		return t.DataBytes, nil
	}
	page, err := t.loadPage(&r.current, i, true, false)
	if err != nil {
		return 0, err
	}
	if block := page.search(key, entry.Latest); block > 0 {
		return page.extent(block - 1).end(), nil
	} else if i > 0 {
		return r.current.extent(i - 1).end(), nil
	}
	return 0, nil
}
