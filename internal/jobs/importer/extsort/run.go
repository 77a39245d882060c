package extsort

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

const (
	// indexShare keeps long keys from filling memory: a frame is at least so many times the size of its first.
	indexShare = 256
	writeBytes = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// run is a file of sorted records, in frames of about frameBytes that are compressed one by one. Only
// memory says where those lie.
type run struct {
	fs         vfs.FS
	disk       *diskspace.Disk
	path       string
	frameBytes int
	frames     []frame
	lastKey    []byte
}

type frame struct {
	firstKey []byte
	offset   int64
	// weight is what its rows take up in a buffer.
	size, weight, checksum uint32
}

// Weight is what the row adds to a Sample.
func (r *Row) Weight() uint64 { return uint64(recordHead + len(r.Key) + len(r.Value) + slotBytes) }

func removeRuns(runs []*run) {
	for _, r := range runs {
		_ = r.fs.Remove(r.path) // What is left only takes up space.
	}
}

func (r *run) write(ctx context.Context, rows cursor, breaks *pace.Breaks) error {
	err := r.fs.MkdirAll(r.fs.PathDir(r.path), 0o700)
	w := runWriter{run: r, ctx: ctx}
	if err == nil {
		w.file, err = r.fs.Create(r.path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		err = cmp.Or(drain(rows, w.add, breaks), w.endFrame(0), w.file.Close())
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.ENOSPC) || api.HasCode(err, api.Code_DISK_FULL):
		return api.Errorf(api.Code_DISK_FULL, "no room to sort the input, of which one node takes each file: %v", err)
	}
	return fmt.Errorf("writing a sort's scratch file: %w", err)
}

type runWriter struct {
	*run
	ctx  context.Context
	file vfs.File
	// records is the open frame, which has so many rows and ends at limit bytes. Its last record starts at last.
	records           []byte
	rows, limit, last int
	// packed is the frames that are not written yet, and offset is where the next one starts.
	packed []byte
	offset int64
}

func (w *runWriter) add(row *Row) error {
	if w.rows == 0 {
		w.limit = max(w.frameBytes, min(w.frameBytes, indexShare)*len(row.Key))
		// Frames' keys serve as samples. Were all runs cut alike, random input would give the same few quantiles in each.
		if len(w.frames) == 0 {
			w.limit = rand.IntN(w.limit)
		}
	}
	w.last, w.records = len(w.records), appendRecord(w.records, row)
	w.rows++
	if len(w.records) < w.limit {
		return nil
	}
	return w.endFrame(writeBytes)
}

// endFrame packs the open frame, and writes what is packed if that is more than buffered bytes.
func (w *runWriter) endFrame(buffered int) error {
	if w.rows > 0 {
		w.packed = slices.Grow(w.packed, s2.MaxEncodedLen(len(w.records)))
		packed := s2.Encode(w.packed[len(w.packed):cap(w.packed)], w.records)
		w.frames = append(w.frames, frame{
			firstKey: bytes.Clone(rowOf(w.records).Key), offset: w.offset,
			size: uint32(len(packed)), weight: uint32(len(w.records) + w.rows*slotBytes), checksum: crc32.Checksum(packed, castagnoli),
		})
		w.lastKey = append(w.lastKey[:0], rowOf(w.records[w.last:]).Key...)
		w.packed, w.offset = w.packed[:len(w.packed)+len(packed)], w.offset+int64(len(packed))
		w.records, w.rows = w.records[:0], 0
	}
	if len(w.packed) <= buffered {
		return nil
	}
	release, err := w.disk.Reserve(w.ctx, uint64(len(w.packed)), diskspace.NewData)
	if err != nil {
		return err
	}
	defer release()
	_, err = w.file.Write(w.packed)
	w.packed = w.packed[:0]
	return err
}

func (r *run) damaged(cause any) error {
	return api.Errorf(api.Code_DAMAGED, "the sort's scratch file %s cannot be read: %v", r.path, cause)
}

// read returns a packed frame, in place of what buffer held.
func (r *run) read(file vfs.File, f frame, buffer []byte) ([]byte, error) {
	packed := slices.Grow(buffer[:0], int(f.size))[:f.size]
	if n, err := file.ReadAt(packed, f.offset); n < len(packed) {
		return nil, r.damaged(err)
	}
	if crc32.Checksum(packed, castagnoli) != f.checksum {
		return nil, r.damaged("a checksum does not match")
	}
	return packed, nil
}

// framesIn hands over frames that hold just the rows in s.
func (r *run) framesIn(s span.Span, take func(packed []byte) error) error {
	startsAt := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(r.frames, key, func(f frame, key []byte) int { return bytes.Compare(f.firstKey, key) })
		return i
	}
	first, end := max(startsAt(s.Start)-1, 0), startsAt(s.End)
	if first >= end || bytes.Compare(r.lastKey, s.Start) < 0 {
		return nil
	}
	file, err := r.fs.Open(r.path)
	if err != nil {
		return r.damaged(err)
	}
	defer file.Close()
	for i := first; i < end; i++ {
		packed, err := r.read(file, r.frames[i], nil)
		if err == nil && (i == first || i == end-1) {
			packed, err = trim(packed, s)
		}
		if err == nil {
			err = take(packed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// trim returns a frame with only its rows in s.
func trim(packed []byte, s span.Span) ([]byte, error) {
	records, err := s2.Decode(nil, packed)
	if err != nil {
		return nil, err
	}
	for len(records) > 0 && bytes.Compare(rowOf(records).Key, s.Start) < 0 {
		records = records[recordSize(records):]
	}
	end := 0
	for end < len(records) && bytes.Compare(rowOf(records[end:]).Key, s.End) < 0 {
		end += recordSize(records[end:])
	}
	return s2.Encode(nil, records[:end]), nil
}

// runCursor reads a whole run.
type runCursor struct {
	*run
	file   vfs.File
	unread []frame
	// rest is what is left of records, which packed held.
	packed, records, rest []byte
	row                   Row
}

func (r *run) open() (*runCursor, error) {
	file, err := r.fs.Open(r.path)
	if err != nil {
		return nil, r.damaged(err)
	}
	return &runCursor{run: r, file: file, unread: r.frames}, nil
}

func (c *runCursor) next() (_ *Row, err error) {
	if len(c.rest) == 0 {
		if len(c.unread) == 0 {
			return nil, nil
		}
		if c.packed, err = c.read(c.file, c.unread[0], c.packed); err != nil {
			return nil, err
		}
		if c.records, err = s2.Decode(c.records[:cap(c.records)], c.packed); err != nil {
			return nil, c.damaged(err)
		}
		c.rest, c.unread = c.records, c.unread[1:]
	}
	c.row, c.rest = rowOf(c.rest), c.rest[recordSize(c.rest):]
	return &c.row, nil
}
