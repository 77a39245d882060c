package source

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// A data page of version 2 states how many of its values are null. Within a list of structs, Arrow leaves null and empty lists
// out of that number, and the library trusts it. So the pages of columns that repeat reach the library with a number from their levels.

var errLevels = errors.New("a page's definition levels are cut short")

// pagesOf returns the pages of one of a row group's columns.
func (f *parquetFile) pagesOf(group, leaf int) parquet.Pages {
	chunk := f.file.RowGroups()[group].ColumnChunks()[leaf].(*parquet.FileColumnChunk)
	c := f.root.leaf(leaf)
	if c.repeats == 0 {
		return chunk.Pages()
	}
	meta := &f.file.Metadata().RowGroups[group].Columns[leaf].MetaData
	start, size := startOf(meta), meta.TotalCompressedSize
	stored := bufio.NewReaderSize(io.NewSectionReader(f.source, start, size), int(min(size, int64(f.readBytes))))
	// The library reads no further than this size, and a header may grow by a few bytes.
	meta.TotalCompressedSize = 2 * size
	defer func() { meta.TotalCompressedSize = size }()
	return chunk.PagesFrom(&recounted{stored: stored, offset: start, defined: c.defined})
}

// recounted is a column's pages with their nulls counted anew. It can only be read from start to end.
type recounted struct {
	stored *bufio.Reader
	// offset is that of the next read, and defined the level of a value that is not null.
	offset  int64
	defined int
	// The present page goes on with head, and then with so many more stored bytes.
	head bytes.Buffer
	rest int
}

func (r *recounted) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset != r.offset {
		return 0, errors.New("a column's pages are out of order")
	}
	for n < len(p) && err == nil {
		var got int
		switch {
		case r.head.Len() > 0:
			got, err = r.head.Read(p[n:])
		case r.rest > 0:
			got, err = r.stored.Read(p[n:min(len(p), n+r.rest)])
			r.rest -= got
		default:
			err = r.nextPage()
		}
		n += got
	}
	r.offset += int64(n)
	return n, err
}

// nextPage returns io.EOF after the last.
func (r *recounted) nextPage() error {
	if _, err := r.stored.Peek(1); err != nil {
		return err
	}
	header, err := readHeader(r.stored)
	if err != nil {
		return err
	}
	var levels bytes.Buffer
	if page := &header.DataPageHeaderV2.V; header.Type == format.DataPageV2 {
		repetitions, definitions := int64(page.RepetitionLevelsByteLength), int64(page.DefinitionLevelsByteLength)
		if repetitions < 0 || definitions < 0 || repetitions+definitions > int64(header.CompressedPageSize) {
			return errLevels
		}
		if _, err := io.CopyN(&levels, r.stored, repetitions+definitions); err != nil {
			return errLevels
		}
		nulls, err := countOthers(levels.Bytes()[repetitions:], int(page.NumValues), r.defined)
		if err != nil {
			return err
		}
		page.NumNulls = int32(nulls)
	}
	packed, err := thrift.Marshal(new(thrift.CompactProtocol), header)
	r.head.Write(append(packed, levels.Bytes()...))
	r.rest = int(header.CompressedPageSize) - levels.Len()
	return err
}

// countOthers returns how many of the first n levels are not the highest. Those come in runs, each of one level or of groups of eight.
func countOthers(runs []byte, n, highest int) (others int, _ error) {
	width := bits.Len(uint(highest))
	for n > 0 {
		head, size := binary.Uvarint(runs)
		if size <= 0 || size == len(runs) {
			return 0, errLevels
		}
		runs = runs[size:]
		length := int(min(head>>1, uint64(n)))
		if head&1 == 0 {
			if int(runs[0]) != highest {
				others += length
			}
			runs, n = runs[1:], n-length
			continue
		}
		count := min(8*length, n)
		if count*width > 8*len(runs) {
			return 0, errLevels
		}
		for bit := 0; bit < count*width; bit += width {
			var pair [2]byte
			copy(pair[:], runs[bit/8:])
			if int(binary.LittleEndian.Uint16(pair[:])>>(bit%8))&(1<<width-1) != highest {
				others++
			}
		}
		runs, n = runs[min(length*width, len(runs)):], n-count
	}
	return others, nil
}
