package pages

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/alp"
	"github.com/parquet-go/parquet-go/format"
)

// oldDictionary is PLAIN_DICTIONARY, which version 1 of the format has for a dictionary and for the pages that use it.
const oldDictionary format.Encoding = 2

// decoder returns the bytes of a page's next value that is not null, as an [Entry] has them. They are valid until the next call.
// It keeps no part of the page or the dictionary.
type decoder func(page []byte, words *dictionary) (value []byte, ok bool)

// copiesValues reports whether an encoding's decoder builds its values in a buffer, which grows to the longest of them.
func copiesValues(encoding format.Encoding) bool {
	return encoding == format.DeltaByteArray || encoding == format.ByteStreamSplit
}

// newDecoder is for the count values that lie at a cursor.
func newDecoder(column *Column, encoding format.Encoding, page []byte, c cursor, count func() int) (decoder, error) {
	size, kind := column.size(), column.Type
	integer, float := kind == format.Int32 || kind == format.Int64, kind == format.Float || kind == format.Double
	switch {
	case encoding == oldDictionary, encoding == format.RLEDictionary:
		return lookedUp(page, c), nil
	case encoding == format.Plain && kind == format.Boolean:
		return booleans(runs{cursor: c, width: 1, packed: true, bit: 8 * c.at, left: maxRun}), nil
	case encoding == format.RLE && kind == format.Boolean:
		return booleans(runs{cursor: c.split(page, c.fixed(page, 4)), width: 1}), nil
	case encoding == format.Plain:
		return plain(column, c), nil
	case encoding == format.DeltaBinaryPacked && integer:
		return summed(newDeltas(page, c), size), nil
	case encoding == format.DeltaLengthByteArray && kind == format.ByteArray:
		return afterLengths(page, c), nil
	case encoding == format.DeltaByteArray && (kind == format.ByteArray || kind == format.FixedLenByteArray):
		return afterPrefixes(column, page, c), nil
	case encoding == format.ByteStreamSplit && (integer || float || kind == format.FixedLenByteArray):
		return gathered(c, size, count()), nil
	case encoding == format.ALP && float:
		return unscaled(page[c.at:c.end], size, count())
	}
	return nil, fmt.Errorf("a page of %v has the encoding %v", kind, encoding)
}

func plain(column *Column, c cursor) decoder {
	return func(page []byte, _ *dictionary) ([]byte, bool) {
		size := column.size()
		if column.Type == format.ByteArray {
			size = c.fixed(page, 4)
		}
		value := c.take(page, size)
		return value, !c.failed
	}
}

func booleans(r runs) decoder {
	var value [1]byte
	return func(page []byte, _ *dictionary) ([]byte, bool) {
		value[0] = byte(r.next(page))
		return value[:], !r.failed
	}
}

func lookedUp(page []byte, c cursor) decoder {
	width := c.fixed(page, 1)
	places := runs{cursor: c, width: min(width, 32)}
	return func(page []byte, words *dictionary) ([]byte, bool) {
		place := places.next(page)
		if places.failed || width > 32 || place >= words.count {
			return nil, false
		}
		return words.at(place), true
	}
}

func summed(numbers deltas, size int) decoder {
	var value [8]byte
	return func(page []byte, _ *dictionary) ([]byte, bool) {
		binary.LittleEndian.PutUint64(value[:], uint64(numbers.next(page)))
		return value[:size], !numbers.failed
	}
}

func afterLengths(page []byte, c cursor) decoder {
	lengths := newDeltas(page, c)
	c = lengths.rest(page)
	return func(page []byte, _ *dictionary) ([]byte, bool) {
		value := c.take(page, int(int32(lengths.next(page))))
		return value, !c.failed && !lengths.failed
	}
}

// afterPrefixes reads values that each start with some of the one before.
func afterPrefixes(column *Column, page []byte, c cursor) decoder {
	prefixes := newDeltas(page, c)
	suffixes := afterLengths(page, prefixes.rest(page))
	var value []byte
	return func(page []byte, _ *dictionary) ([]byte, bool) {
		shared := int(int32(prefixes.next(page)))
		suffix, ok := suffixes(page, nil)
		if !ok || prefixes.failed || shared < 0 || shared > len(value) {
			return nil, false
		}
		value = append(value[:shared], suffix...)
		return value, column.Type == format.ByteArray || len(value) == column.Length
	}
}

// gathered reads a page that has the first bytes of all values, then their second bytes, and so on.
func gathered(c cursor, size, count int) decoder {
	var value []byte
	whole := c.end-c.at == size*count
	return func(page []byte, _ *dictionary) ([]byte, bool) {
		if !whole {
			return nil, false
		}
		value = value[:0]
		for i := range size {
			value = append(value, page[c.at+i*count])
		}
		c.at++
		return value, true
	}
}

// unscaled has the library decode a whole page of ALP, once that is known to have the count for which there is room.
func unscaled(data []byte, size, count int) (decoder, error) {
	const countAt = 3
	if len(data) < countAt+4 || int(binary.LittleEndian.Uint32(data[countAt:])) != count {
		return nil, errors.New("a page of ALP has another number of values than its levels")
	}
	if size == 4 {
		return listed(new(alp.Encoding).DecodeFloat(make([]float32, 0, count), data))
	}
	return listed(new(alp.Encoding).DecodeDouble(make([]float64, 0, count), data))
}

func listed[F float32 | float64](numbers []F, failure error) (decoder, error) {
	var value []byte
	return func([]byte, *dictionary) ([]byte, bool) {
		var err error
		value, err = binary.Append(value[:0], binary.LittleEndian, numbers[0])
		numbers = numbers[1:]
		return value, err == nil
	}, failure
}

// dictionary has the values that a column's pages name by their places.
type dictionary struct {
	column *Column
	page   []byte
	count  int
	// starts has the offset of each value's length, if those differ.
	starts []int32
}

// index checks that the page has count values, and finds them.
func (d *dictionary) index(count int) error {
	c := cursor{end: len(d.page)}
	switch d.column.Type {
	case format.ByteArray:
		if count > len(d.page)/4 {
			return errShort
		}
		d.starts = resized(d.starts, count)
		for i := range d.starts {
			d.starts[i] = int32(c.at)
			c.take(d.page, c.fixed(d.page, 4))
		}
	case format.Boolean:
		c.take(d.page, (count+7)/8)
	default:
		c.take(d.page, count*d.column.size())
	}
	if c.failed {
		return errShort
	}
	d.count = count
	return nil
}

var falseAndTrue = []byte{0, 1}

func (d *dictionary) at(place int) []byte {
	switch d.column.Type {
	case format.ByteArray:
		rest := d.page[d.starts[place]:]
		return rest[4:][:binary.LittleEndian.Uint32(rest)]
	case format.Boolean:
		return falseAndTrue[d.page[place/8]>>(place%8)&1:][:1]
	}
	size := d.column.size()
	return d.page[place*size:][:size]
}

// resized returns a slice of n elements. A new one has no spare capacity, for which nobody would have been charged.
func resized[T any](old []T, n int) []T {
	if n > cap(old) {
		return make([]T, n)
	}
	return old[:n]
}
