package pages

import (
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/format"
)

// shared is what the readers of a row group use in turn.
type shared struct {
	codecs
	stored []byte
	// loaded is for the readers that have windows.
	loaded loaded
	// spareValueBytes is what the first entries of the windows may still grow by. They are copies, which no page accounts for.
	spareValueBytes int
	// maxValueBytes bounds any one value, since the caller copies it.
	maxValueBytes int
}

// loaded has a data page and a dictionary, decompressed.
type loaded struct {
	data  []byte
	words dictionary
	// dataOf and wordsOf say which those are.
	dataOf, wordsOf *page
}

// Entry is a value with its levels.
type Entry struct {
	Repetition, Definition int
	// Bytes is as in a plain page, but a boolean is one byte, and no length comes first. It is empty for a null.
	Bytes []byte
}

// Reader gives the values of one column of a row group.
type Reader struct {
	column *Column
	chunk  *chunk
	stream *stream
	shared *shared
	held   *loaded
	// needed is what the pages so far take.
	needed, allowed need

	// The next page is at nextAt, and so many values are in it and those after it.
	nextAt, unread int64
	words, page    *page
	// So many values are left of the page.
	left                     int
	repetitions, definitions runs
	// values is nil until the page's first that is not null. A page that has none may lack even their header.
	// It is also nil after a turn that dropped it.
	values   decoder
	valuesAt cursor

	// taken counts the page's values that were decoded, and longest is the size of the longest that the present decoder gave.
	taken, longest int

	// window is nil unless the reader takes turns with others.
	window *window
}

// Next reads an entry, which is valid until the next call. After the last it returns io.EOF.
func (r *Reader) Next(e *Entry) (err error) {
	if r.window != nil {
		err = r.fromWindow(e)
	} else {
		err = r.decode(e)
	}
	if err == nil && len(e.Bytes) > r.shared.maxValueBytes {
		return ErrLongValues
	}
	return err
}

func (r *Reader) decode(e *Entry) (err error) {
	for r.left == 0 {
		if err := r.nextPage(); err != nil {
			return err
		}
	}
	if err := r.holdData(); err != nil {
		return err
	}
	r.left--
	e.Repetition, e.Definition, e.Bytes = r.repetitions.next(r.held.data), r.definitions.next(r.held.data), nil
	switch {
	case r.repetitions.failed || r.definitions.failed || e.Repetition > r.column.Repeats || e.Definition > r.column.Defined:
		return errors.New("a page's levels are cut short or too high")
	case e.Definition < r.column.Defined:
		return nil
	}
	e.Bytes, err = r.decodeValue()
	return err
}

// holdData loads the present page, unless it is still there.
func (r *Reader) holdData() error {
	if r.held.dataOf == r.page {
		return nil
	}
	return r.loadData()
}

func (r *Reader) decodeValue() ([]byte, error) {
	indexed := r.page.encoding == oldDictionary || r.page.encoding == format.RLEDictionary
	if indexed && (r.words == nil || r.held.wordsOf != r.words) {
		if err := r.loadWords(); err != nil {
			return nil, err
		}
	}
	if r.values == nil {
		if err := r.startDecoder(); err != nil {
			return nil, err
		}
	}
	value, ok := r.values(r.held.data, &r.held.words)
	if !ok {
		return nil, errValues
	}
	r.taken, r.longest = r.taken+1, max(r.longest, len(value))
	return value, nil
}

var errValues = errors.New("a page's values are cut short or out of range")

// startDecoder passes over the values that an earlier decoder of the page gave.
func (r *Reader) startDecoder() (err error) {
	if r.values, err = newDecoder(r.column, r.page.encoding, r.held.data, r.valuesAt, r.countValues); err != nil {
		return err
	}
	r.longest = 0
	for range r.taken {
		value, ok := r.values(r.held.data, &r.held.words)
		if !ok {
			return errValues
		}
		r.longest = max(r.longest, len(value))
	}
	return nil
}

// countValues returns how many of the page's are not null.
func (r *Reader) countValues() (count int) {
	_, definitions, _ := r.page.levels(r.column, r.held.data)
	for range r.page.values {
		if definitions.next(r.held.data) == r.column.Defined {
			count++
		}
	}
	return count
}

// nextPage goes by the count of values, since old writers left headers out of a column's size.
func (r *Reader) nextPage() error {
	if r.unread <= 0 {
		return io.EOF
	}
	p, err := r.stream.readHeader(r.nextAt)
	if err != nil {
		return err
	}
	r.needed.add(r.column, r.chunk, p)
	if r.needed.total > r.allowed.total || r.needed.stored > r.allowed.stored {
		return ErrUnderstated
	}
	r.nextAt, r.unread = p.end(), r.unread-int64(p.values)
	if p.Type == format.DictionaryPage {
		r.words = p
		return r.loadWords()
	}
	if p.values == 0 {
		return nil
	}
	r.page, r.left, r.values, r.taken = p, p.values, nil, 0
	if err := r.loadData(); err != nil {
		return err
	}
	r.repetitions, r.definitions, r.valuesAt = p.levels(r.column, r.held.data)
	return nil
}

func (r *Reader) loadData() (err error) {
	r.held.dataOf = r.page
	r.held.data, err = r.load(r.page, r.held.data)
	return err
}

func (r *Reader) loadWords() (err error) {
	if r.words == nil {
		return errors.New("a column lacks its dictionary")
	}
	if encoding := r.words.Dictionary.Encoding; encoding != format.Plain && encoding != oldDictionary {
		return fmt.Errorf("a dictionary has the encoding %v", encoding)
	}
	words := &r.held.words
	r.held.wordsOf, words.column = r.words, r.column
	if words.page, err = r.load(r.words, words.page); err != nil {
		return err
	}
	return words.index(int(r.words.Dictionary.Values))
}
