package pages

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

// shortValueBytes is the most of a later row's value that a reader keeps beside its window. It is a part of readerBytes.
const shortValueBytes = 512

// ErrLongValues says that the present values of a row group's columns exceed [Limits.Values].
var ErrLongValues = errors.New("the values are too long")

// window has the entries that a reader copied in its last turn, but for the first, which it gave at once.
type window struct {
	// entries has those from at on. Each is two levels, a length and the bytes.
	entries []byte
	at      int
	// firstBytes is the size of the turn's first value while that is the present one.
	firstBytes int
	// overflow follows the entries, and did not fit. If inPage is set, it lacks its value, which is the page's next.
	overflow *Entry
	inPage   bool
}

func (r *Reader) fromWindow(e *Entry) error {
	w := r.window
	r.shared.spareValueBytes += w.firstBytes
	w.firstBytes = 0
	if w.at == len(w.entries) {
		return r.takeTurn(e)
	}
	rest := w.entries[w.at:]
	length, size := binary.Uvarint(rest[2:])
	w.at += 2 + size + int(length)
	e.Repetition, e.Definition, e.Bytes = int(rest[0]), int(rest[1]), rest[2+size:][:length]
	return nil
}

// takeTurn gives the next entry, whatever its size, and fills the window with those after it.
func (r *Reader) takeTurn(first *Entry) error {
	if err := r.resume(first); err != nil {
		return err
	}
	if len(first.Bytes) > shortValueBytes {
		r.window.firstBytes = len(first.Bytes)
		r.shared.spareValueBytes -= len(first.Bytes)
	}
	if r.shared.spareValueBytes < 0 {
		return ErrLongValues
	}
	first.Bytes = bytes.Clone(first.Bytes)
	if err := r.fillWindow(); err != nil {
		return err
	}
	// A long value of a later row stays in its page, since each column may have one. The next turn decodes up to it again.
	if r.window.inPage || r.values != nil && r.longest > shortValueBytes && copiesValues(r.page.encoding) {
		r.values = nil
	}
	return nil
}

// resume gives the entry that follows the window's.
func (r *Reader) resume(e *Entry) (err error) {
	w := r.window
	if w.overflow == nil {
		return r.decode(e)
	}
	*e, w.overflow = *w.overflow, nil
	if !w.inPage {
		return nil
	}
	w.inPage = false
	if err := r.holdData(); err != nil {
		return err
	}
	e.Bytes, err = r.decodeValue()
	return err
}

func (r *Reader) fillWindow() error {
	w := r.window
	w.entries, w.at = w.entries[:0], 0
	var e Entry
	for {
		switch err := r.decode(&e); {
		case errors.Is(err, io.EOF) && r.unread <= 0 && r.left == 0:
			return nil
		case err != nil:
			return err
		case 2+binary.MaxVarintLen32+len(e.Bytes) <= cap(w.entries)-len(w.entries):
			w.entries = append(w.entries, byte(e.Repetition), byte(e.Definition))
			w.entries = append(binary.AppendUvarint(w.entries, uint64(len(e.Bytes))), e.Bytes...)
		case len(e.Bytes) <= shortValueBytes:
			w.overflow = &Entry{e.Repetition, e.Definition, bytes.Clone(e.Bytes)}
			return nil
		default:
			w.overflow, w.inPage = &Entry{Repetition: e.Repetition, Definition: e.Definition}, true
			r.taken--
			return nil
		}
	}
}
