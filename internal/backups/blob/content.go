package blob

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
)

// Content is an object's bytes, which need not be in memory.
type Content struct {
	io.ReaderAt
	Size int64
	// Checksum is that of the bytes as they were made: see [Checksum]. Nothing is stored if they read back otherwise.
	Checksum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum adds data to a CRC-32C, which starts at zero.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

func contentOf(data []byte) Content {
	return Content{bytes.NewReader(data), int64(len(data)), Checksum(0, data)}
}

// ErrLocal is in a failure to read a [Content], or to write where [Store.CopyRange] was told to.
var ErrLocal = errors.New("a local copy of an object failed")

func localFailure(err error) error {
	return errors.Join(api.Errorf(api.Code_UNAVAILABLE, "%v", err), ErrLocal)
}

// Bytes reads and checks all of the content.
func (c Content) Bytes() ([]byte, error) { return io.ReadAll(&contentReader{content: c}) }

// contentReader withholds the last bytes of content that fails its checksum.
type contentReader struct {
	content Content
	offset  int64
	sum     uint32
	failure atomic.Pointer[error]
}

func (r *contentReader) Read(p []byte) (int, error) {
	if r.offset == r.content.Size {
		return 0, io.EOF
	}
	p = p[:min(int64(len(p)), r.content.Size-r.offset)]
	if n, err := r.content.ReadAt(p, r.offset); n < len(p) {
		return 0, r.fail(err)
	}
	offset, sum := r.offset+int64(len(p)), Checksum(r.sum, p)
	if offset == r.content.Size && sum != r.content.Checksum {
		return 0, r.fail(errors.New("an object's bytes changed before they were sent"))
	}
	r.offset, r.sum = offset, sum
	return len(p), nil
}

func (r *contentReader) fail(err error) error {
	err = localFailure(err)
	r.failure.Store(&err)
	return err
}

// Slice is memory for [Store.CopyRange] to fill.
type Slice []byte

// WriteAt implements io.WriterAt within the slice.
func (s Slice) WriteAt(p []byte, offset int64) (int, error) { return copy(s[offset:], p), nil }

// CopyWhole is [Store.CopyRange] for a store that holds a range in memory anyway.
func CopyWhole(ctx context.Context, from Store, name string, off, n int64, to io.WriterAt) error {
	data, err := from.GetRange(ctx, name, off, n)
	if err != nil {
		return err
	}
	return fill(to, bytes.NewReader(data), n)
}

const copyBytes = 64 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBytes]byte) }}

// fill copies n bytes to the start of to.
func fill(to io.WriterAt, from io.Reader, n int64) error {
	if memory, ok := to.(Slice); ok {
		_, err := io.ReadFull(from, memory[:n])
		return err
	}
	buffer := copyBuffers.Get().(*[copyBytes]byte)
	defer copyBuffers.Put(buffer)
	for done := int64(0); done < n; {
		part := buffer[:min(n-done, int64(len(buffer)))]
		if _, err := io.ReadFull(from, part); err != nil {
			return err
		}
		if _, err := to.WriteAt(part, done); err != nil {
			return localFailure(err)
		}
		done += int64(len(part))
	}
	return nil
}
