package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/tallowmere/waybill/api"
)

// recordReader puts a row group's records together from their columns, as JSON.
type recordReader struct {
	leaves []leafReader
	json   []byte
	text   []byte
	// damage, once it is set, makes all further values null.
	damage error
}

func (r *recordReader) peek(leaf int) parquet.Value {
	v, err := r.leaves[leaf].peek()
	if errors.Is(err, io.EOF) {
		err = errors.New("a column has fewer values than its row group has rows")
	}
	if r.damage == nil {
		r.damage = err
	}
	return v
}

func (r *recordReader) next(leaf int) parquet.Value {
	v := r.peek(leaf)
	if l := &r.leaves[leaf]; len(l.left) > 0 {
		l.left = l.left[1:]
	}
	return v
}

// lacks reports whether a column is null or has no element here, and then passes over the one value that each of its leaves has for that.
func (r *recordReader) lacks(c *column) bool {
	if r.peek(c.firstLeaf).DefinitionLevel() >= c.defined && r.damage == nil {
		return false
	}
	for leaf := c.firstLeaf; leaf < c.endLeaf; leaf++ {
		r.next(leaf)
	}
	return true
}

// readCell gives the next value of a column that is not nested as text, without taking it.
func (r *recordReader) readCell(c *column, into *field) (err error) {
	v := r.peek(c.firstLeaf)
	if *into = (field{null: true}); v.IsNull() {
		return nil
	}
	if r.text, err = c.scalar.text(r.text[:0], v); err != nil {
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
		if r.json = append(r.json, ','); len(r.json) > maxRecordBytes {
			return fmt.Errorf("the record is over the limit of %d bytes for a value", api.MaxValueBytes)
		}
		v, err := r.leaves[c.firstLeaf].peek()
		if more = err == nil && v.RepetitionLevel() >= c.repeats; err != nil && !errors.Is(err, io.EOF) {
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
func (r *recordReader) appendPresent(c *column) (err error) {
	switch {
	case c.scalar != nil:
		if v := r.next(c.firstLeaf); v.IsNull() {
			r.json = append(r.json, "null"...)
		} else if r.json, err = c.scalar.json(r.json, v); err != nil {
			return fmt.Errorf("the column %q %w", c.name, err)
		}
		return nil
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
