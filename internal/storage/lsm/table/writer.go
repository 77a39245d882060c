package table

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

const (
	// writeBytes is how much is gathered for one write to the file.
	writeBytes = 256 << 10
	// An index page lists one block for every bytesPerItem of a block's size.
	bytesPerItem = 32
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
	// historyBytes is how much history the keys of the current stream's open block have.
	historyBytes int
	hashes       []uint64
	filter       []filterPage
}

// streamWriter is a stream's open block, open index page and top index.
type streamWriter [3]openBlock

type openBlock struct {
	data          []byte
	last, entries int
	newest        uint64
}

func (b *openBlock) lastEntry() entry.Entry { return b.data[b.last:] }

func (b *openBlock) note(ts uint64) {
	b.last, b.entries, b.newest = len(b.data), b.entries+1, max(b.newest, ts)
}

var writers = sync.Pool{New: func() any { return new(Writer) }}

// NewWriter starts a table whose blocks hold up to blockBytes, or one entry, before compression.
func NewWriter(file io.Writer, blockBytes int) *Writer {
	w := writers.Get().(*Writer)
	w.file, w.blockBytes, w.info.Oldest = file, blockBytes, entry.Latest
	return w
}

// Size returns about how long the file is so far.
func (w *Writer) Size() int64 { return w.written + int64(len(w.unwritten)) }

// Keys returns how many keys have been added.
func (w *Writer) Keys() int { return len(w.hashes) }

// LastKey returns the key that was added last, if any. It is valid until the next call.
func (w *Writer) LastKey() []byte {
	if len(w.hashes) == 0 {
		return nil
	}
	return w.current[0].lastEntry().Key()
}

// Err returns the first error in writing the file.
func (w *Writer) Err() error { return w.err }

// Add copies an entry, which must sort after all before it.
func (w *Writer) Add(e entry.Entry) {
	e = e[:e.Len()]
	s, full := &w.current, false
	if bytes.Equal(w.LastKey(), e.Key()) {
		w.current[0].lastEntry().SetHasOlder(true)
		s, w.historyBytes = &w.history, w.historyBytes+len(e)
	} else {
		w.hashes = append(w.hashes, Hash(e.Key()))
		// A key with a long history ends its block, so that Offset charges it and not its neighbours.
		full = w.historyBytes > 4*w.blockBytes
	}
	block := &s[0]
	if block.entries > 0 && (full || len(block.data)+len(e) > w.blockBytes) {
		w.closeBlock(s)
	}
	ts := e.Timestamp()
	block.note(ts)
	block.data = append(block.data, e...)
	block.lastEntry().SetHasOlder(false)
	w.info.Oldest, w.info.Newest = min(w.info.Oldest, ts), max(w.info.Newest, ts)
	if w.info.Entries++; e.Erasure() {
		w.info.Erasures++
	}
}

func (w *Writer) closeBlock(s *streamWriter) {
	if w.closeLevel(s, 0); s[1].entries >= max(w.blockBytes/bytesPerItem, 2) {
		w.closeLevel(s, 1)
	}
	if s == &w.current {
		w.historyBytes = 0
	}
}

// closeLevel writes a stream's open block or page, and lists it in the index above.
func (w *Writer) closeLevel(s *streamWriter, level int) {
	block, above := &s[level], &s[level+1]
	if block.entries == 0 {
		return
	}
	var location [8]byte
	binary.LittleEndian.PutUint64(location[:], uint64(w.put(block.data, true)))
	ts := block.newest
	if s == &w.history {
		ts = block.lastEntry().Timestamp()
	}
	above.note(ts)
	above.data = entry.Append(above.data, block.lastEntry().Key(), ts, location[:])
	*block = openBlock{data: block.data[:0]}
}

func (w *Writer) closeStream(s *streamWriter) Location {
	w.closeLevel(s, 0)
	if w.closeLevel(s, 1); s[2].entries == 0 {
		return 0
	}
	return w.put(s[2].data, true)
}

func (w *Writer) put(block []byte, compress bool) Location {
	if len(w.unwritten) >= writeBytes {
		w.write()
	}
	offset := w.Size()
	w.unwritten = seal(w.unwritten, block, offset, compress)
	return locate(offset, int(w.Size()-offset))
}

func (w *Writer) write() {
	if w.err == nil {
		_, w.err = w.file.Write(w.unwritten)
	}
	w.written, w.unwritten = w.Size(), w.unwritten[:0]
}

// Finish writes the rest of the table, which must have an entry, and ends the writer's use.
func (w *Writer) Finish() (Info, error) {
	defer w.recycle()
	w.info.History = w.closeStream(&w.history)
	w.info.Current = w.closeStream(&w.current)
	w.info.DataBytes, w.info.FilterPages = w.Size(), filterPages(len(w.hashes))
	w.filter = slices.Grow(w.filter[:0], int(w.info.FilterPages))[:w.info.FilterPages]
	clear(w.filter)
	for _, hash := range w.hashes {
		w.filter[pageOf(hash, w.info.FilterPages)].add(hash)
	}
	for i := range w.filter {
		w.put(w.filter[i][:], false)
	}
	w.info.FileBytes = w.Size() + int64(footerBytes)
	footer, err := binary.Append(nil, binary.LittleEndian, w.info)
	if err != nil {
		return Info{}, err
	}
	w.put(footer, false)
	w.unwritten = append(w.unwritten, magic...)
	w.write()
	return w.info, w.err
}

func (w *Writer) recycle() {
	fresh := Writer{unwritten: w.unwritten[:0], hashes: w.hashes[:0], filter: w.filter}
	for level := range w.current {
		fresh.current[level].data, fresh.history[level].data = w.current[level].data[:0], w.history[level].data[:0]
	}
	if *w = fresh; cap(w.unwritten) <= 4*writeBytes {
		writers.Put(w)
	}
}
