package table

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Table is a finished file. It is opened when it is read, and is safe for concurrent use.
type Table struct {
	root slot[root]
	Info
	fs    vfs.FS
	path  string
	cache *Cache
	file  handle
}

// root is the way to all of a table's cached pages.
type root struct {
	filter           []slot[filterPage]
	current, history *index
}

// handle is a file that the cache may close between reads.
type handle struct {
	mu   sync.RWMutex
	open vfs.File
	usage
}

func (h *handle) evict() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open != nil {
		_ = h.open.Close() // it was only read
		h.open = nil
	}
}

// New returns the table in a file, without touching the disk.
func New(disk vfs.FS, path string, info Info, cache *Cache) *Table {
	return &Table{Info: info, fs: disk, path: path, cache: cache}
}

// Close closes the file, if it is open.
func (t *Table) Close() {
	t.file.evict()
	t.root.evict()
}

func (t *Table) damaged(offset int64) error {
	return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, t.path, offset)
}

func (t *Table) readAt(into []byte, offset int64) (err error) {
	h := &t.file
	h.mu.RLock()
	wasOpen := h.open != nil
	if wasOpen {
		h.use()
		_, err = h.open.ReadAt(into, offset)
	}
	h.mu.RUnlock()
	if !wasOpen {
		err = t.openAndRead(into, offset)
	}
	if err != nil && (errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)) {
		return t.damaged(offset)
	}
	return err
}

func (t *Table) openAndRead(into []byte, offset int64) error {
	file, err := t.fs.Open(t.path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(into, offset)
	h := &t.file
	h.mu.Lock()
	first := h.open == nil
	if first {
		h.open = file
	}
	h.mu.Unlock()
	if !first {
		return errors.Join(err, file.Close())
	}
	t.cache.files.add(h, 1)
	return err
}

var scratchSpaces = sync.Pool{New: func() any { return new(reader) }}

// withBlock passes a block to use, which reports whether it is well formed.
func (t *Table) withBlock(at Location, use func(block []byte) bool) error {
	r := scratchSpaces.Get().(*reader)
	defer scratchSpaces.Put(r)
	defer r.forget()
	block, err := r.read(t, at)
	if err == nil && !use(block) {
		return t.damaged(at.offset())
	}
	return err
}

func (t *Table) readIndex(at Location) (x *index, err error) {
	err = t.withBlock(at, func(block []byte) bool {
		x = parseIndex(block)
		return x != nil
	})
	return x, err
}

func (t *Table) loadRoot() (*root, error) {
	if r := t.root.get(); r != nil {
		return r, nil
	}
	r := &root{filter: make([]slot[filterPage], t.FilterPages)}
	var err error
	if r.current, err = t.readTop(t.Current); err != nil {
		return nil, err
	}
	if r.history, err = t.readTop(t.History); err != nil {
		return nil, err
	}
	t.root.fill(t.cache, r, r.current.bytes()+r.history.bytes()+slotBytes*t.FilterPages)
	return r, nil
}

func (t *Table) readTop(at Location) (*index, error) {
	if at == 0 {
		return &index{}, nil
	}
	top, err := t.readIndex(at)
	if err == nil {
		top.pages = make([]slot[index], len(top.items))
	}
	return top, err
}

// loadPage returns what item i of a top index locates. If that has to be read, keep says whether to cache it.
func (t *Table) loadPage(top *index, i int, keep bool) (*index, error) {
	if page := top.pages[i].get(); page != nil {
		return page, nil
	}
	page, err := t.readIndex(top.items[i].location)
	if err == nil && keep {
		top.pages[i].fill(t.cache, page, page.bytes())
	}
	return page, err
}

// MayHold reports false only if the table has no key with that Hash.
func (t *Table) MayHold(hash uint64) (bool, error) {
	r, err := t.loadRoot()
	if err != nil {
		return false, err
	}
	i := pageOf(hash, t.FilterPages)
	page := r.filter[i].get()
	if page == nil {
		const stored = filterPageBytes + trailerBytes
		read := new(filterPage)
		if err := t.withBlock(locate(t.DataBytes+i*stored, stored), func(block []byte) bool { return copy(read[:], block) == len(read) }); err != nil {
			return false, err
		}
		page = read
		r.filter[i].fill(t.cache, page, filterPageBytes)
	}
	return page.mayHold(hash), nil
}

// Offset estimates how many of DataBytes hold the keys before key. A block counts as its last key's.
func (t *Table) Offset(key []byte) (int64, error) {
	r, err := t.loadRoot()
	if err != nil {
		return 0, err
	}
	i := r.current.search(key, entry.Latest)
	if i == len(r.current.items) {
		return t.DataBytes, nil
	}
	page, err := t.loadPage(r.current, i, true)
	if err != nil {
		return 0, err
	}
	if block := page.search(key, entry.Latest); block > 0 {
		return page.items[block-1].location.end(), nil
	} else if i > 0 {
		return r.current.items[i-1].location.end(), nil
	}
	return 0, nil
}
