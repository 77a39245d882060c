package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

const (
	// writeBytes is how much is gathered for one write to the file.
	writeBytes = 256 << 10
	// An index page lists one block for every bytesPerItem of a block's size.
	bytesPerItem = 32
	// In a huge table it lists one for every pagesPerItem pages before it, which keeps the top index small.
	pagesPerItem = 16
)

// Writer makes a table. Its first error is kept for Finish.
type Writer struct {
	file       io.Writer
	blockBytes int
	info       Info
	err        error
	// unwritten is the end of the file, from written on.
	unwritten []byte
	written   int64

	current, history streamWriter
	// stretched lets the current stream's open block grow by half. It follows a copied one, or takes in one that could have been.
	// So a few new entries do not shift the bounds of all later blocks, which could then not be copied.
	stretched bool
	// historyBytes is how much history the keys of the current stream's open block have.
	historyBytes int
	folders      bool
	hashes       []uint64
	filter       []filterPage
}

// streamWriter is a stream's open block, open index page and top index.
type streamWriter [3]blockWriter

var writers = sync.Pool{New: func() any { return new(Writer) }}

// NewWriter starts a table whose blocks hold about blockBytes, or one entry, before compression.
func NewWriter(file io.Writer, blockBytes int) *Writer {
	w := writers.Get().(*Writer)
	w.file, w.blockBytes, w.info.Oldest = file, blockBytes, entry.Latest
	return w
}

// Size returns about how long the file is so far.
func (w *Writer) Size() int64 { return w.written + int64(len(w.unwritten)) }

// Keys returns how many keys and folders the filter has.
func (w *Writer) Keys() int { return len(w.hashes) }

// LastKey returns the key that was added last, or an empty one. It is valid until the next call.
func (w *Writer) LastKey() []byte { return w.current[0].lastKey }

// Err returns the first error in writing the file.
func (w *Writer) Err() error { return w.err }

// Add copies an entry, which must sort after all before it.
func (w *Writer) Add(e entry.Entry) {
	key, b := e.Key(), &w.current[0]
	shared := entry.Shared(b.lastKey, key)
	if shared == len(key) {
		b.heads[b.lastFlags] |= olderFlag
		w.addHistory(e)
		return
	}
	room := w.blockBytes
	if w.stretched {
		room += room / 2
	}
	// A key with a long history ends its block, so that Offset charges it and not its neighbours.
	if b.entries > 0 && (b.size+e.Len() > room || w.historyBytes > 4*w.blockBytes) {
		w.closeBlock(&w.current)
	}
	w.addKey(key, shared)
	w.addTo(b, e, shared)
}

func (w *Writer) addHistory(e entry.Entry) {
	b := &w.history[0]
	if w.historyBytes += e.Len(); b.entries > 0 && b.size+e.Len() > w.blockBytes {
		w.closeBlock(&w.history)
	}
	w.addTo(b, e, entry.Shared(b.lastKey, e.Key()))
}

func (w *Writer) addTo(b *blockWriter, e entry.Entry, shared int) {
	var flags uint64
	if e.Erasure() {
		flags = erasureFlag
		w.info.Erasures++
	}
	b.add(e.Key(), shared, e.Timestamp(), e.Value(), flags)
	w.count(b.last)
}

func (w *Writer) count(ts uint64) {
	w.info.Entries, w.info.Oldest, w.info.Newest = w.info.Entries+1, min(w.info.Oldest, ts), max(w.info.Newest, ts)
}

// Copy adds the block that from.AtBlock has found as it is stored, which spares compressing it again, and those of
// its keys' older entries that keep accepts. It leaves from at the block's last key. It declines, and changes
// nothing of from, if a small block would come of it.
func (w *Writer) Copy(from *Iterator, keep func(entry.Entry) bool) bool {
	s, open := &from.current, &w.current[0]
	if s.size() < w.blockBytes/2 {
		return false
	} else if open.entries > 0 && open.size < w.blockBytes/3 {
		w.stretched = true
		return false
	}
	if open.entries > 0 {
		w.closeBlock(&w.current)
	}
	var newest uint64
	previous := open.lastKey
	for i, h := range s.heads[:s.len()] {
		w.addKey(s.key(i), entry.Shared(previous, s.key(i)))
		previous, newest = s.key(i), max(newest, h.timestamp)
		w.count(h.timestamp)
		if !s.hasOlder(i) {
			continue
		}
		s.at = i
		from.arrive()
		if first := from.Version(h.timestamp); first != nil {
			keep(first) // It stays, but may decide about the others.
		}
		for ts := h.timestamp; ts > 0 && from.err == nil; {
			e := from.Version(ts - 1)
			if e == nil {
				break
			}
			if ts = e.Timestamp(); keep(e) {
				w.addHistory(e)
			}
		}
		if from.err != nil {
			w.err = from.err
			return true
		}
	}
	s.at = s.len() - 1
	w.putCopy(s.content, from.arrive(), newest)
	return true
}

// putCopy writes a stored block whose entries have been counted.
func (w *Writer) putCopy(content, lastKey []byte, newest uint64) {
	open := &w.current[0]
	open.lastKey = append(open.lastKey[:0], lastKey...)
	w.list(&w.current, 1, open.lastKey, newest, w.put(content))
	w.closedBlock(&w.current)
	w.stretched = true
}

// AtBlock reports whether the iterator is at the first key of a block that has no erasures, and only keys that are
// within its bounds and, unless that is nil, below before.
func (it *Iterator) AtBlock(before []byte) bool {
	s := &it.current
	if s.at != 0 || s.erasures {
		return false
	}
	last := s.key(s.len() - 1)
	return bytes.Compare(last, it.bounds.End) < 0 && (before == nil || bytes.Compare(last, before) < 0)
}

func (w *Writer) closeBlock(s *streamWriter) {
	w.closeLevel(s, 0)
	w.closedBlock(s)
}

func (w *Writer) closedBlock(s *streamWriter) {
	if s[1].entries >= max(w.blockBytes/bytesPerItem, s[2].entries/pagesPerItem, 2) {
		w.closeLevel(s, 1)
	}
	if s == &w.current {
		w.historyBytes, w.stretched = 0, false
	}
}

// closeLevel writes a stream's open block or page, and lists it in the index above.
func (w *Writer) closeLevel(s *streamWriter, level int) {
	b := &s[level]
	if b.entries == 0 {
		return
	}
	ts := b.newest
	if s == &w.history {
		ts = b.last
	}
	w.list(s, level+1, b.lastKey, ts, w.putBlock(b))
}

func (w *Writer) list(s *streamWriter, level int, key []byte, ts uint64, at extent) {
	var room [farItemBytes]byte
	low, high := at.split()
	value := binary.LittleEndian.AppendUint64(room[:0], uint64(low))
	if high != 0 {
		value = binary.LittleEndian.AppendUint32(value, high)
	}
	s[level].add(key, entry.Shared(s[level].lastKey, key), ts, value, 0)
}

func (w *Writer) closeStream(s *streamWriter) (low Location) {
	w.closeLevel(s, 0)
	w.closeLevel(s, 1)
	if s[2].entries > 0 {
		low, _ = w.putBlock(&s[2]).split()
	}
	return low
}

func (w *Writer) putBlock(b *blockWriter) extent {
	if len(b.values) > entry.MaxBytes || b.size > math.MaxInt32 {
		w.err = cmp.Or(w.err, ErrTooLarge)
	}
	offset := w.Size()
	w.unwritten = b.finish(w.unwritten)
	return w.addChecksum(offset)
}

func (w *Writer) put(content []byte) extent {
	offset := w.Size()
	w.unwritten = append(w.unwritten, content...)
	return w.addChecksum(offset)
}

// addChecksum ends the block that starts at offset.
func (w *Writer) addChecksum(offset int64) extent {
	w.unwritten = binary.LittleEndian.AppendUint32(w.unwritten, checksum(w.unwritten[offset-w.written:], offset))
	at := extent{offset, int(w.Size() - offset)}
	if at.length >= 1<<lengthBits {
		w.err = cmp.Or(w.err, ErrTooLarge)
	}
	if len(w.unwritten) >= writeBytes {
		// The operating system caches whole multiples in larger pages, which cost less to fill and to find.
		w.write(len(w.unwritten) / writeBytes * writeBytes)
	}
	return at
}

func (w *Writer) write(n int) {
	if w.err == nil {
		_, w.err = w.file.Write(w.unwritten[:n])
	}
	w.written, w.unwritten = w.written+int64(n), append(w.unwritten[:0], w.unwritten[n:]...)
}

// Finish writes the rest of the table, which must have an entry, and ends the writer's use.
func (w *Writer) Finish() (Info, error) {
	defer w.recycle()
	w.info.History = w.closeStream(&w.history)
	w.info.Current = w.closeStream(&w.current)
	w.info.DataBytes, w.info.FilterPages = w.Size(), filterPages(len(w.hashes), w.blockBytes)
	w.filter = slices.Grow(w.filter[:0], int(w.info.FilterPages))[:w.info.FilterPages]
	clear(w.filter)
	for _, hash := range w.hashes {
		w.filter[pageOf(hash, w.info.FilterPages)].add(hash)
	}
	for i := range w.filter {
		w.put(w.filter[i][:])
	}
	if w.folders {
		w.unwritten = append(w.unwritten, foldersMark...)
	}
	w.info.FileBytes = w.Size() + int64(footerBytes)
	w.put(w.info.Append(nil))
	w.unwritten = append(w.unwritten, magic...)
	w.write(len(w.unwritten))
	return w.info, w.err
}

func (w *Writer) recycle() {
	*w = Writer{unwritten: w.unwritten, hashes: w.hashes[:0], filter: w.filter, current: w.current, history: w.history}
	for level := range w.current {
		w.current[level].lastKey, w.history[level].lastKey = w.current[level].lastKey[:0], w.history[level].lastKey[:0]
	}
	if cap(w.unwritten) <= 4*writeBytes {
		writers.Put(w)
	}
}
