package table

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Iterator walks a table's keys. Each move returns the key that it reached, which is valid until the next, or nil at
// the end and after an error. Only a seek may follow that.
type Iterator struct {
	t      *Table
	bounds span.Span
	// Above, unless it is zero, makes forward moves pass over the keys with no timestamp above it.
	Above uint64
	// Once says that the table is read through and then dropped, so that its index is not worth caching.
	Once bool
	// Brief makes a move fail with ErrWouldWait rather than wait for the disk.
	Brief bool
	err   error

	key []byte
	// versions is the stream in which Version has got to the key's entry. It is nil past the oldest. Unless it is
	// empty, version is that entry.
	versions *stream
	version  entry.Entry

	current, history stream
}

// stream is a place in one of a table's streams: an item of the top index, an item of that page, and an entry of that block.
type stream struct {
	top, page         *index
	inTop, inPage, at int
	// pageOf is the item of the top index that page belongs to.
	pageOf int
	// block was read from loaded. Only if entered is set is it the block of this place.
	loaded  extent
	entered bool
	// offset is where the last block was read, whole or not.
	offset int64
	scratch
}

// Reset makes the iterator walk the keys of a table that lie within bounds. A nil table only lets go of the last.
func (it *Iterator) Reset(t *Table, bounds span.Span) {
	if it.bounds, it.err = bounds, nil; t != it.t {
		it.t, it.key, it.versions, it.version = t, nil, nil, release(it.version)
		it.current.reset()
		it.history.reset()
	}
}

func (s *stream) reset() {
	if s.top != nil {
		s.top, s.page, s.loaded, s.entered = nil, nil, extent{}, false
		s.forget()
	}
}

// Err returns the error that ended the walk, if one did.
func (it *Iterator) Err() error { return it.err }

// Find moves to key, whatever the bounds, and reports whether it is there. Only Version may follow.
func (it *Iterator) Find(key []byte) bool {
	s := &it.current
	if !it.locate(s, key, entry.Latest) {
		return false
	}
	// The block is left with one entry, so no later move may take it for loaded.
	at := s.page.extent(s.inPage)
	s.loaded, s.at, s.offset = extent{}, 0, at.offset
	content, err := s.read(it.t, at, it.Brief)
	if it.err = err; err != nil {
		return false
	}
	found, ok := s.pick(content, key)
	if !ok {
		it.err = it.t.damaged(at.offset)
	}
	return found && it.arrive() != nil
}

// SeekGE moves to the first key at or after key, which must not be below the bounds.
func (it *Iterator) SeekGE(key []byte) []byte {
	s := &it.current
	if !s.holds(key, entry.Latest) && (!it.locate(s, key, entry.Latest) || !it.enterForward()) {
		return nil
	}
	s.at = s.search(key, entry.Latest) - 1
	return it.Next()
}

// Next moves to the following key.
func (it *Iterator) Next() []byte {
	for s := &it.current; ; {
		s.at++
		if s.at == s.len() {
			s.inPage++
			if !it.enterForward() {
				return nil
			}
			s.at = 0
		}
		if bytes.Compare(it.arrive(), it.bounds.End) >= 0 {
			return nil
		}
		if it.wants(s.timestamp()) {
			return it.key
		}
	}
}

// SeekLT moves to the last key before key, which must not be above the bounds.
func (it *Iterator) SeekLT(key []byte) []byte {
	s := &it.current
	if !it.seek(s, key, entry.Latest) {
		if it.err != nil {
			return nil
		}
		s.inPage, s.at = 0, 0
	}
	return it.Prev()
}

// Prev moves to the preceding key.
func (it *Iterator) Prev() []byte {
	s := &it.current
	s.at--
	if s.at < 0 {
		s.entered = false
		s.inPage--
		if s.inPage < 0 {
			s.inTop--
			if s.inTop < 0 {
				return nil
			}
			if opened := it.openPage(s); !opened {
				return nil
			}
			s.inPage = s.page.count - 1
		}
		if s.page.compare(s.inPage, it.bounds.Start) < 0 || !it.enter(s) {
			return nil
		}
		s.at = s.len() - 1
	}
	if bytes.Compare(it.arrive(), it.bounds.Start) < 0 {
		return nil
	}
	return it.key
}

// Version returns the key's newest entry at or below ts, or nil. At one key, ts must not rise. The entry is valid
// until the next call.
func (it *Iterator) Version(ts uint64) entry.Entry {
	if it.versions != nil && it.versions.timestamp() > ts {
		it.versions, it.version = it.older(ts), it.version[:0]
	}
	s := it.versions
	if s == nil {
		return nil
	}
	if len(it.version) == 0 {
		if it.version = s.entry(it.version, s.at); it.version == nil {
			it.err = it.t.damaged(s.offset)
		}
	}
	return it.version
}

// older returns the history stream at the key's newest entry at or below ts, or nil if there is none.
func (it *Iterator) older(ts uint64) *stream {
	s := &it.history
	switch {
	case it.versions != s && !it.current.hasOlder(it.current.at):
		return nil
	case it.versions == s && s.at+1 < s.len() && !s.before(s.at+1, it.key, ts):
		s.at++
	case !it.seek(s, it.key, ts):
		return nil
	}
	if !bytes.Equal(s.key(s.at), it.key) {
		return nil
	}
	return s
}

func (it *Iterator) arrive() []byte {
	it.key, it.versions, it.version = it.current.key(it.current.at), &it.current, it.version[:0]
	return it.key
}

func (it *Iterator) wants(ts uint64) bool { return it.Above == 0 || ts > it.Above }

func (it *Iterator) wantsItem(x *index, i int) bool {
	return it.Above == 0 || x.item(i).timestamp > it.Above
}

// seek moves a stream to the first entry that is not before the key and timestamp.
func (it *Iterator) seek(s *stream, key []byte, ts uint64) bool {
	if !s.holds(key, ts) && (!it.locate(s, key, ts) || !it.enter(s)) {
		return false
	}
	s.at = s.search(key, ts)
	return true
}

// locate finds the block in which a seek would end.
func (it *Iterator) locate(s *stream, key []byte, ts uint64) bool {
	if s.entered = false; s.top == nil {
		var r *root
		if r, it.err = it.t.loadRoot(it.Brief); it.err != nil {
			return false
		}
		if s.top = &r.current; s == &it.history {
			s.top = &r.history
		}
	}
	if s.inTop = s.top.search(key, ts); s.inTop == s.top.count || !it.openPage(s) {
		return false
	}
	s.inPage = s.page.search(key, ts)
	return true
}

// enterForward enters the first block from the current stream's place on that may have a wanted key.
func (it *Iterator) enterForward() bool {
	s := &it.current
	for s.entered = false; s.inTop < s.top.count; s.inTop, s.inPage = s.inTop+1, 0 {
		if it.wantsItem(s.top, s.inTop) {
			if !it.openPage(s) {
				return false
			}
			for ; s.inPage < s.page.count; s.inPage++ {
				if it.wantsItem(s.page, s.inPage) {
					return it.enter(s)
				}
				if s.page.compare(s.inPage, it.bounds.End) >= 0 {
					return false
				}
			}
		}
		if s.top.compare(s.inTop, it.bounds.End) >= 0 {
			return false
		}
	}
	return false
}

func (it *Iterator) openPage(s *stream) bool {
	if s.page == nil || s.pageOf != s.inTop {
		s.pageOf = s.inTop
		if s.page, it.err = it.t.loadPage(s.top, s.inTop, !it.Once, it.Brief); it.err != nil {
			return false
		}
	}
	return true
}

func (it *Iterator) enter(s *stream) bool {
	if at := s.page.extent(s.inPage); at != s.loaded {
		s.loaded = extent{}
		if it.err = s.load(it.t, at, it.Brief); it.err != nil {
			return false
		}
		s.loaded, s.offset = at, at.offset
	}
	s.entered = true
	return true
}

func (s *stream) timestamp() uint64 { return s.heads[s.at].timestamp }

// holds reports whether a seek is sure to end in the block that the stream is in.
func (s *stream) holds(key []byte, ts uint64) bool {
	return s.entered && s.before(0, key, ts) && !s.before(s.len()-1, key, ts)
}
