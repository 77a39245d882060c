package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

var errLongRecord = fmt.Errorf("the record is over the limit of %d bytes for a value", api.MaxValueBytes)

// leafReader gives the values of one column of a row group. Each is valid until the next is asked for.
type leafReader struct {
	read   func(*pages.Entry) error
	peeked bool
	entry  pages.Entry
	err    error
}

// peek reads the next entry without taking it, or returns io.EOF.
func (l *leafReader) peek() error {
	if !l.peeked && l.err == nil {
		l.err = l.read(&l.entry)
		l.peeked = l.err == nil
	}
	return l.err
}

// recordReader puts a row group's records together from their columns, as JSON.
type recordReader struct {
	leaves []leafReader
	json   []byte
	text   []byte
	// damage, once it is set, makes all further values null.
	damage error
}

func (r *recordReader) readFrom(leaf int, read func(*pages.Entry) error) {
	for len(r.leaves) <= leaf {
		r.leaves = append(r.leaves, leafReader{})
	}
	r.leaves[leaf].read = read
}

func (r *recordReader) peek(leaf int) *pages.Entry {
	l := &r.leaves[leaf]
	if !l.peeked {
		r.advance(l)
	}
	return &l.entry
}

func (r *recordReader) advance(l *leafReader) {
	err := l.peek()
	if err == nil || r.damage != nil {
		return
	}
	r.damage = err
	if errors.Is(err, io.EOF) {
		r.damage = errors.New("a column has fewer values than its row group has rows")
	}
}

func (r *recordReader) next(leaf int) *pages.Entry {
	e := r.peek(leaf)
	r.leaves[leaf].peeked = false
	return e
}

func (r *recordReader) isNull(c *column, e *pages.Entry) bool { return r.damage != nil || c.isNull(e) }

// lacks reports whether a column is null or has no element here, and then passes over the one value that each of its leaves has for that.
func (r *recordReader) lacks(c *column) bool {
	if r.peek(c.firstLeaf).Definition >= c.defined && r.damage == nil {
		return false
	}
	for leaf := c.firstLeaf; leaf < c.endLeaf; leaf++ {
		r.next(leaf)
	}
	return true
}

// readCell gives the next value of a column that is not nested as text, without taking it.
func (r *recordReader) readCell(c *column, into *field) (err error) {
	e := r.peek(c.firstLeaf)
	if r.isNull(c, e) {
		*into = field{null: true}
		return nil
	}
	if r.text, err = c.scalar.text(r.text[:0], c.kind.Value(e.Bytes)); err != nil {
		return fmt.Errorf("the column %q %w", c.name, err)
	}
	*into = field{text: string(r.text), present: true}
	return nil
}

// appendColumn takes a column's next value, which is an array if the column repeats.
func (r *recordReader) appendColumn(c *column) error {
	if c.repeated {
		return r.appendElements(c, '[', ']', func() error { return r.appendPresent(c) })
	}
	if r.lacks(c) {
		r.json = append(r.json, "null"...)
		return nil
	}
	return r.appendPresent(c)
}

func (r *recordReader) appendElements(c *column, open, end byte, appendOne func() error) error {
	r.json = append(r.json, open)
	for more := !r.lacks(c); more && r.damage == nil; {
		if err := appendOne(); err != nil {
			return err
		}
		if len(r.json) > maxRecordBytes {
			return errLongRecord
		}
		r.json = append(r.json, ',')
		err := r.leaves[c.firstLeaf].peek()
		more = err == nil && r.peek(c.firstLeaf).Repetition >= c.repeats
		if err != nil && !errors.Is(err, io.EOF) {
			r.damage = err
		}
	}
	r.closeWith(end)
	return nil
}

// closeWith ends an array or an object, in the place of its last comma if it has one.
func (r *recordReader) closeWith(end byte) {
	r.json = append(bytes.TrimSuffix(r.json, []byte(",")), end)
}

// appendPresent takes a value that is not null, or one element.
func (r *recordReader) appendPresent(c *column) error {
	switch {
	case c.scalar != nil:
		return r.appendScalar(c)
	case c.shape == wrapper:
		return r.appendColumn(c.children[0])
	case c.shape == dictionary:
		return r.appendElements(c.children[0], '{', '}', func() error { return r.appendEntry(c.children[0]) })
	}
	r.json = append(r.json, '{')
	for _, child := range c.children {
		r.json = append(r.json, child.label...)
		if err := r.appendColumn(child); err != nil {
			return err
		}
		r.json = append(r.json, ',')
	}
	r.closeWith('}')
	return nil
}

func (r *recordReader) appendScalar(c *column) (err error) {
	e := r.next(c.firstLeaf)
	switch {
	case r.isNull(c, e):
		r.json = append(r.json, "null"...)
		return nil
	case len(r.json) > maxRecordBytes:
		return errLongRecord
	}
	if r.json, err = c.scalar.json(r.json, c.kind.Value(e.Bytes)); err != nil {
		return fmt.Errorf("the column %q %w", c.name, err)
	}
	return nil
}

// appendEntry takes one of a map's. A key that is no string is named by its JSON text.
func (r *recordReader) appendEntry(entry *column) error {
	start := len(r.json)
	if err := r.appendColumn(entry.children[0]); err != nil {
		return err
	}
	if r.json[start] != '"' {
		r.json = appendString(r.json[:start], string(r.json[start:]))
	}
	r.json = append(r.json, ':')
	return r.appendColumn(entry.children[1])
}
