package pages

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"
)

const (
	// readAheadBytes is shared by the columns of a row group. Each reads at least minReadBytes at once.
	readAheadBytes, minReadBytes = 8 << 20, 1 << 10
	// readerBytes is what a column's reader takes beside its buffers.
	readerBytes = 2<<10 + 4*shortValueBytes
	// maxRereads bounds how many times over a row group's pages may exceed their room. How often each is read grows with that.
	maxRereads = 32
)

// ErrUnderstated says that a page is larger than the footer let a [Plan] expect. The group can still be read with a measured plan.
var ErrUnderstated = errors.New("a page is larger than its column")

// Column describes one that holds values.
type Column struct {
	// Number is its place among those.
	Number int
	Type   format.Type
	// Length is that of each value, for FIXED_LEN_BYTE_ARRAY.
	Length int
	// Its highest definition and repetition levels, which are below 256.
	Defined, Repeats int
}

// size returns that of a value, unless those are booleans or differ in it.
func (c *Column) size() int {
	switch c.Type {
	case format.Int32, format.Float:
		return 4
	case format.Int64, format.Double:
		return 8
	case format.Int96:
		return 12
	}
	return c.Length
}

// Limits bounds the memory for a row group.
type Limits struct {
	// Kept is for what all its columns keep while rows are put together.
	Kept int64
	// Column is for one column's dictionary and largest page, and Loading for those with their stored form and their index.
	Column, Loading int64
	// Values is for one value of each column.
	Values int
}

// need is the memory that a column's pages take.
type need struct {
	// dictionary and page are the largest of each kind. If they are not known apart, both are within total.
	dictionary, page, total int64
	// stored is the largest compressed page.
	stored int64
	// decoder is what outlasts a page that is dropped.
	decoder int64
	// copied bounds a value that is built outside its page. It is no part of total.
	copied int64
}

// kept is what a column takes that keeps its pages.
func (n *need) kept() int64 { return n.total + n.copied }

// add raises the need to that of a page.
func (n *need) add(column *Column, c *chunk, p *page) {
	size := int64(p.PlainBytes)
	if c.Codec != format.Uncompressed {
		n.stored = max(n.stored, int64(p.StoredBytes))
	}
	switch {
	case p.Type == format.DictionaryPage && column.Type == format.ByteArray:
		n.dictionary = max(n.dictionary, size+min(4*int64(p.Dictionary.Values), size))
	case p.Type == format.DictionaryPage:
		n.dictionary = max(n.dictionary, size)
	default:
		n.page = max(n.page, size)
	}
	if p.encoding == format.ALP {
		n.decoder = max(n.decoder, int64(p.values*column.size()))
	}
	if copiesValues(p.encoding) {
		n.copied = max(n.copied, min(size, cmp.Or(int64(column.size()), size)))
	}
	n.total = n.dictionary + n.page + n.decoder
}

// Plan says how some of a row group's columns are read within limits.
//
// If their pages fit, each column keeps its present one. If not, the large columns take turns: each loads its page, copies the
// next values to a window, and drops the page again.
type Plan struct {
	// Bytes is all the memory that the readers will take, and Piece the largest buffer in it, or zero if the group is small.
	Bytes, Piece int64

	group   *Group
	columns []Column
	limits  Limits
	needs   []need
	// largest has the most that any column needs of each kind.
	largest need
	// windows is nil unless columns take turns. A column that needs more than its size here has a window of that size.
	windows []int64
}

// Plan goes by the footer if that shows the group to be small. Otherwise, or if measure is set, it reads the header of each page.
func (g *Group) Plan(columns []Column, limits Limits, measure bool) (*Plan, error) {
	p := &Plan{group: g, columns: columns, limits: limits, needs: make([]need, len(columns))}
	var stated int64
	for i, column := range columns {
		c := &g.chunks[column.Number]
		if c.Type != column.Type {
			return nil, errChunks
		}
		p.needs[i] = need{total: min(max(c.PlainBytes, 0), limits.Column), stored: min(max(c.StoredBytes, 0), limits.Column)}
		if column.Type == format.ByteArray || column.Type == format.FixedLenByteArray {
			p.needs[i].total *= 2 // A dictionary's index, or the copy of a value, is no larger than its page.
		}
		stated += p.needs[i].total
	}
	if measure || stated >= min(limits.Kept, limits.Column)/2 {
		if err := p.measure(); err != nil {
			return nil, err
		}
	}
	err := p.fit()
	p.Piece = max(p.largest.dictionary, p.largest.page)
	return p, err
}

func (p *Plan) measure() error {
	s := newStream(p.group.file.source, p.group.file.size, 4*minReadBytes)
	for i, column := range p.columns {
		c := &p.group.chunks[column.Number]
		p.needs[i] = need{}
		for at, left := c.start(), c.Values; left > 0; {
			next, err := s.readHeader(at)
			if err != nil {
				return err
			}
			p.needs[i].add(&column, c, next)
			at, left = next.end(), left-int64(next.values)
		}
	}
	return nil
}

func (p *Plan) fit() error {
	var sum, decoders, copies int64
	var largest need
	for i, n := range p.needs {
		sum, decoders, copies = sum+n.total, decoders+n.decoder, copies+n.copied
		largest = need{
			dictionary: max(largest.dictionary, n.dictionary), page: max(largest.page, n.page),
			total: max(largest.total, n.total), stored: max(largest.stored, n.stored), copied: max(largest.copied, n.copied),
		}
		p.Bytes += readerBytes + int64(p.readBytes(i))
	}
	p.largest = largest
	switch {
	case largest.total > p.limits.Column:
		return overLimit("of one column's pages", largest.total, p.limits.Column)
	case largest.total+largest.stored > p.limits.Loading:
		return overLimit("to decompress one column's pages", largest.total+largest.stored, p.limits.Loading)
	case sum+copies <= p.limits.Kept+largest.kept():
		p.Bytes += sum + copies + largest.stored
	case sum > maxRereads*p.limits.Kept:
		return overLimit("of pages", sum, maxRereads*p.limits.Kept)
	case decoders > p.limits.Kept/2:
		return overLimit("of decoded pages", decoders, p.limits.Kept/2)
	default:
		p.share(p.limits.Kept - decoders)
		p.Bytes += p.limits.Kept + largest.dictionary + largest.page + largest.stored + largest.copied
	}
	return nil
}

// share divides room among the columns. The narrow ones keep their pages, in up to half of it.
//
// Any other loads its pages once for each window of its entries. The sum of those loads is least if each window goes by the
// square root of the pages' size times the entries' size.
func (p *Plan) share(room int64) {
	order := make([]int, len(p.needs))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(p.needs[a].kept(), p.needs[b].kept()) })
	p.windows = make([]int64, len(p.needs))
	spare := room
	for len(order) > 0 {
		kept := p.needs[order[0]].kept()
		if kept > spare/int64(len(order)) || spare-kept < room/2 {
			break
		}
		p.windows[order[0]], spare, order = kept, spare-kept, order[1:]
	}
	weight := func(i int) float64 {
		const entryBytes = 3 // Two levels and a length.
		c := &p.group.chunks[p.columns[i].Number]
		entries := float64(max(c.PlainBytes, p.needs[i].total)) + entryBytes*float64(max(c.Values, 0))
		return 1 + math.Sqrt(float64(p.needs[i].total)*entries)
	}
	var weights float64
	for _, i := range order {
		weights += weight(i)
	}
	for _, i := range order {
		p.windows[i] = int64(float64(spare) * weight(i) / weights)
	}
}

func overLimit(what string, needed, limit int64) Limit {
	return Limit(fmt.Sprintf("needs %d MiB %s at once, and the limit is %d; write it with smaller row groups, as with DuckDB's ROW_GROUP_SIZE",
		needed>>20, what, limit>>20))
}

func (p *Plan) readBytes(column int) int {
	stored := p.group.chunks[p.columns[column].Number].StoredBytes
	return int(max(min(stored, int64(readAheadBytes/len(p.columns))), minReadBytes))
}

// Readers returns one for each of the plan's columns. One goroutine uses them all. Buffers whose sizes were measured are made
// at once, since one that grows leaves a hole in the heap at each step.
func (p *Plan) Readers() []*Reader {
	common := &shared{spareValueBytes: p.limits.Values, maxValueBytes: p.limits.Values}
	if p.Piece > 0 {
		common.stored = make([]byte, p.largest.stored)
	}
	if p.windows != nil {
		common.loaded.data = make([]byte, p.largest.page)
	}
	readers := make([]*Reader, len(p.columns))
	for i := range readers {
		column, file := &p.columns[i], p.group.file
		c := &p.group.chunks[column.Number]
		readers[i] = &Reader{
			column: column, chunk: c, shared: common, allowed: p.needs[i],
			stream: newStream(file.source, file.size, p.readBytes(i)), nextAt: c.start(), unread: c.Values, held: &loaded{},
		}
		if p.windows != nil && p.needs[i].kept() > p.windows[i] {
			readers[i].held, readers[i].window = &common.loaded, &window{entries: make([]byte, 0, p.windows[i])}
		} else {
			readers[i].held.data = make([]byte, p.needs[i].page)
		}
	}
	return readers
}
