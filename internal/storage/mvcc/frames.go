package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// A snapshot is a header and then frames, the last of which is empty. A frame is its block's length,
// a checksum and the block, which holds stored entries. Each checksum continues the one
// before, starting from the span's, so a missing frame or another span's snapshot fails too.
const (
	snapshotHeader = "waybill snapshot 2\n"
	frameHeader    = 8
	maxFrameBytes  = 8 * api.MaxTxnBytes
)

func checksum(sum uint32, data []byte) uint32 {
	return crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), data)
}

func spanChecksum(s span.Span) uint32 {
	return checksum(0, rows.Append(nil, rows.Entry{Key: s.Start, Value: s.End}))
}

type frameWriter struct {
	w          io.Writer
	frameBytes int
	frame      []byte
	sum        uint32
}

func newFrameWriter(w io.Writer, s span.Span, frameBytes int) (*frameWriter, error) {
	_, err := io.WriteString(w, snapshotHeader)
	return &frameWriter{w: w, frameBytes: frameBytes, frame: make([]byte, frameHeader), sum: spanChecksum(s)}, err
}

func (f *frameWriter) add(stored entry.Entry) error {
	f.frame = append(f.frame, stored[:stored.Len()]...)
	if len(f.frame) < f.frameBytes {
		return nil
	}
	return f.send()
}

func (f *frameWriter) send() error {
	block := f.frame[frameHeader:]
	f.sum = checksum(f.sum, block)
	binary.BigEndian.PutUint32(f.frame, uint32(len(block)))
	binary.BigEndian.PutUint32(f.frame[4:], f.sum)
	_, err := f.w.Write(f.frame)
	f.frame = f.frame[:frameHeader]
	return err
}

func (f *frameWriter) end() error {
	if len(f.frame) > frameHeader {
		if err := f.send(); err != nil {
			return err
		}
	}
	return f.send()
}

func errBadSnapshot(why string) error {
	return api.Errorf(api.Code_DAMAGED, "the snapshot %s; it has to be sent again", why)
}

// readFrames visits a snapshot's entries, and reads nothing past its end.
func readFrames(r io.Reader, s span.Span, visit func(entry.Entry) error) error {
	var buffer bytes.Buffer
	read := func(n int64) ([]byte, error) {
		buffer.Reset()
		if _, err := io.CopyN(&buffer, r, n); err != nil {
			return nil, errBadSnapshot(fmt.Sprintf("was cut short (%v)", err))
		}
		return buffer.Bytes(), nil
	}
	header, err := read(int64(len(snapshotHeader)))
	if err != nil {
		return err
	}
	if string(header) != snapshotHeader {
		return api.Errorf(api.Code_REFUSED, "the snapshot's format %q is unknown; upgrade this node", header)
	}
	for sum := spanChecksum(s); ; {
		if header, err = read(frameHeader); err != nil {
			return err
		}
		size, want := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
		if size > maxFrameBytes {
			return errBadSnapshot("has an oversized frame")
		}
		block, err := read(int64(size))
		if err != nil {
			return err
		}
		if sum = checksum(sum, block); sum != want {
			return errBadSnapshot("fails its checksum")
		}
		if size == 0 {
			return nil
		}
		for rest := entry.Entry(block); len(rest) > 0; rest = rest[rest.Len():] {
			if !rest.Whole() {
				return errBadSnapshot("has a malformed entry")
			}
			if err := visit(rest[:rest.Len()]); err != nil {
				return err
			}
		}
	}
}
