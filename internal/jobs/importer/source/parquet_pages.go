package source

import (
	"bufio"
	"cmp"
	"errors"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tallowmere/waybill/api"
)

const (
	// A reader holds about so many copies of a page: as it is stored, decompressed, and decoded.
	pageCopies = 3
	// The pages that a row group needs at once may have so many of the room's largest pieces.
	pagePieces = 4
	// valuesAtOnce are taken from a page.
	valuesAtOnce = 128
)

// makeRoom waits until a row group may be read. A page is decoded whole, and a writer may make one of a whole column.
func (f *parquetFile) makeRoom(number int) (release func(), err error) {
	chunks, room := f.file.Metadata().RowGroups[number].Columns, f.in.room
	var pages int64
	buffers := len(f.leaves)
	for _, leaf := range f.leaves {
		pages += max(chunks[leaf].MetaData.TotalUncompressedSize, 0)
		if f.root.leaf(leaf).repeats > 0 {
			buffers++ // That of recounted.
		}
	}
	if pages > room.windowBytes {
		pages = 0
		for _, leaf := range f.leaves {
			largest, err := f.largestPages(&chunks[leaf].MetaData)
			if err != nil {
				return nil, damage{err}
			}
			pages += largest
		}
	}
	if limit := pagePieces * room.windowBytes; pages > limit {
		return nil, api.Errorf(api.Code_INVALID, "%s needs %d MiB of pages at once, and the limit is %d; write it with smaller row groups, "+
			"as with DuckDB's ROW_GROUP_SIZE", f.in.Name, pages>>20, limit>>20)
	}
	return room.toParse(f.in.ctx, pageCopies*pages+int64(buffers*f.readBytes))
}

// largestPages returns the size of a column's dictionary and its largest other page, from their headers.
func (f *parquetFile) largestPages(chunk *format.ColumnMetaData) (int64, error) {
	start := startOf(chunk)
	var dictionary, largest int64
	for end := start + chunk.TotalCompressedSize; start < end; {
		section := io.NewSectionReader(f.source, start, end-start)
		buffered := bufio.NewReader(section)
		header, err := readHeader(buffered)
		if err != nil {
			return 0, err
		}
		if size := int64(header.UncompressedPageSize); header.Type == format.DictionaryPage {
			dictionary = size
		} else {
			largest = max(largest, size)
		}
		read, _ := section.Seek(0, io.SeekCurrent) // It only tells.
		start += read - int64(buffered.Buffered()) + max(int64(header.CompressedPageSize), 0)
	}
	return dictionary + largest, nil
}

// startOf returns the offset of a column's first page.
func startOf(chunk *format.ColumnMetaData) int64 {
	return cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset)
}

func readHeader(from *bufio.Reader) (*format.PageHeader, error) {
	header := new(format.PageHeader)
	return header, thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(from)).Decode(header)
}

// leafReader gives the values of one column of a row group. Each is valid until the next is asked for.
type leafReader struct {
	pages  parquet.Pages
	page   parquet.Page
	values parquet.ValueReader
	buffer []parquet.Value
	left   []parquet.Value
}

// peek returns the next value without taking it, or io.EOF.
func (l *leafReader) peek() (parquet.Value, error) {
	for len(l.left) == 0 {
		if l.values == nil {
			parquet.Release(l.page)
			var err error
			if l.page, err = l.pages.ReadPage(); err != nil {
				l.page = nil
				return parquet.Value{}, err
			}
			l.values = l.page.Values()
		}
		if l.buffer == nil {
			l.buffer = make([]parquet.Value, valuesAtOnce)
		}
		n, err := l.values.ReadValues(l.buffer)
		if l.left = l.buffer[:n]; errors.Is(err, io.EOF) {
			l.values = nil
		} else if err != nil {
			return parquet.Value{}, err
		}
	}
	return l.left[0], nil
}

func (l *leafReader) close() {
	parquet.Release(l.page)
	_ = l.pages.Close() // It has only read.
}
