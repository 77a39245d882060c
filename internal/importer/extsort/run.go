package extsort

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/api"
)

// frameBytes is the unit of compression, and about half of what an open run holds in memory.
const frameBytes = 64 << 10

// run is a file of sorted records. Its frames have checksums, and its length is checked by rows.
type run struct {
	fs   vfs.FS
	path string
	rows uint64
	// sections are where reading can start, about sectionBytes of records apart. The first has no key.
	sections     []section
	sectionBytes int
}

type section struct {
	firstKey   []byte
	offset     int64
	rowsBefore uint64
}

// countingWriter knows how far a file has been written.
type countingWriter struct {
	*bufio.Writer
	written int64
}

func (w *countingWriter) Write(p []byte) (int, error) {
	w.written += int64(len(p))
	return w.Writer.Write(p)
}

func (r *run) write(rows cursor) error {
	if err := r.fs.MkdirAll(r.fs.PathDir(r.path), 0o700); err != nil {
		return err
	}
	file, err := r.fs.Create(r.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may change the bytes it is given, and s2 would give it a header that all writers share.
	buffered := &countingWriter{Writer: bufio.NewWriterSize(file, 4*frameBytes)}
	frames := s2.NewWriter(buffered, s2.WriterConcurrency(1), s2.WriterBlockSize(frameBytes))
	var (
		record []byte
		count  uint64
		filled int
	)
	r.sections = []section{{}}
	err = drain(rows, func(row *Row) error {
		if filled >= r.sectionBytes {
			if err := frames.Flush(); err != nil {
				return err
			}
			r.sections, filled = append(r.sections, section{bytes.Clone(row.Key), buffered.written, count}), 0
		}
		record = appendRecord(record[:0], row)
		count, filled = count+1, filled+len(record)
		_, err := frames.Write(record)
		return err
	})
	if err = cmp.Or(err, frames.Close(), buffered.Flush(), file.Close()); err != nil {
		return fmt.Errorf("writing a sort's scratch file: %w", err)
	}
	return nil
}

type runCursor struct {
	file   vfs.File
	frames *s2.Reader
	path   string
	left   uint64
	record []byte
	row    Row
}

// open starts at some row that is not after the first with the key from.
func (r *run) open(from []byte) (*runCursor, error) {
	file, err := r.fs.Open(r.path)
	if err != nil {
		return nil, err
	}
	next, _ := slices.BinarySearchFunc(r.sections, from, func(s section, key []byte) int { return bytes.Compare(s.firstKey, key) })
	start := r.sections[max(next-1, 0)]
	rest := io.NewSectionReader(file, start.offset, math.MaxInt64-start.offset)
	return &runCursor{
		file: file, frames: s2.NewReader(rest, s2.ReaderMaxBlockSize(frameBytes), s2.ReaderIgnoreStreamIdentifier()),
		path: r.path, left: r.rows - start.rowsBefore, record: make([]byte, recordHead),
	}, nil
}

func (c *runCursor) next() (*Row, error) {
	if c.left == 0 {
		return nil, nil
	}
	_, err := io.ReadFull(c.frames, c.record[:recordHead])
	if err == nil {
		size := recordSize(c.record)
		c.record = slices.Grow(c.record[:recordHead], size-recordHead)[:size]
		_, err = io.ReadFull(c.frames, c.record[recordHead:])
	}
	if err != nil {
		return nil, api.Errorf(api.Code_DAMAGED, "the sort's scratch file %s cannot be read, with %d rows to go: %v", c.path, c.left, err)
	}
	c.left--
	c.row = rowOf(c.record)
	return &c.row, nil
}
