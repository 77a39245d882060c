// Package shelf keeps entries that the log has dropped, for replicas that were away.
//
// Each cut of the log makes one file: blocks in order, a directory with a row for each, and the count of those. Lookups
// search the directories on the disk, so a file costs 16 bytes of memory, and nothing is read at start. A shelf only saves
// copies of ranges: whatever is missing or damaged is not found.
package shelf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	nameFormat = "%016x.shelf"
	// A row has the place of a block's last entry, and its offset.
	rowBytes, countBytes = placeBytes + 8, 4
	// Syncing as a file grows keeps one large sync from holding up the log's.
	bytesPerSync = 1 << 20
)

// Shelf is safe for concurrent use, but for one Add at a time.
type Shelf struct {
	fs  vfs.FS
	dir string

	mu sync.Mutex
	// files is oldest first. Its elements never change.
	files []file
	bytes uint64
	next  uint64
}

type file struct{ number, bytes uint64 }

// Open finds the shelf's files in a directory, which may have others too.
func Open(fs vfs.FS, dir string) *Shelf {
	s := &Shelf{fs: fs, dir: dir}
	names, _ := fs.List(dir) // Those that are missed now are found at the next start.
	for _, name := range slices.Sorted(slices.Values(names)) {
		var number uint64
		if _, err := fmt.Sscanf(name, nameFormat, &number); err != nil {
			continue
		}
		if info, err := fs.Stat(s.path(number)); err == nil {
			s.list(file{number, uint64(info.Size())})
		}
	}
	return s
}

func (s *Shelf) path(number uint64) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(nameFormat, number))
}

func (s *Shelf) list(f file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files, s.bytes, s.next = append(s.files, f), s.bytes+f.bytes, f.number+1
}

// Bytes returns the size of the files.
func (s *Shelf) Bytes() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Trim removes the oldest files until at most so many bytes are left.
func (s *Shelf) Trim(bytes uint64) {
	s.mu.Lock()
	var dropped []file
	for s.bytes > bytes {
		dropped, s.bytes, s.files = append(dropped, s.files[0]), s.bytes-s.files[0].bytes, s.files[1:]
	}
	s.mu.Unlock()
	for _, f := range dropped {
		_ = s.fs.Remove(s.path(f.number)) // The next start finds it again.
	}
}

// Add makes a file of some appends, which must come in the order of their ranges, senders and indexes.
func (s *Shelf) Add(appends iter.Seq[*wire.RangeMessage]) error {
	out, err := s.fs.Create(s.path(s.next), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	out = vfs.NewSyncingFile(out, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	size, err := write(out, appends)
	err = errors.Join(err, out.SyncData(), out.Close())
	if err != nil || size == countBytes {
		return errors.Join(err, s.fs.Remove(s.path(s.next)))
	}
	s.list(file{s.next, size})
	return nil
}

func write(out io.Writer, appends iter.Seq[*wire.RangeMessage]) (size uint64, err error) {
	var directory []byte
	for m := range appends {
		b, err := pack(m)
		if err != nil {
			return 0, err
		}
		directory, size = binary.BigEndian.AppendUint64(append(directory, b.place()...), size), size+uint64(len(b))
		if _, err := out.Write(b); err != nil {
			return 0, err
		}
	}
	n, err := out.Write(binary.BigEndian.AppendUint32(directory, uint32(len(directory)/rowBytes)))
	return size + uint64(n), err
}

// After yields the blocks that have the entries after a place, in order. They may have earlier ones too, and there may be gaps: the
// replica that they are for may have more in its log than is known.
func (s *Shelf) After(p Place) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for f, ok := s.fileFrom(0); ok; f, ok = s.fileFrom(f.number + 1) {
			if more := s.read(f, &p, yield); !more {
				return
			}
		}
	}
}

func (s *Shelf) fileFrom(number uint64) (file, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := sort.Search(len(s.files), func(i int) bool { return s.files[i].number >= number }); i < len(s.files) {
		return s.files[i], true
	}
	return file{}, false
}

// read yields the file's blocks that go on from p, and moves p past them. It returns false if yield does.
func (s *Shelf) read(f file, p *Place, yield func(Block) bool) bool {
	in, err := s.fs.Open(s.path(f.number))
	if err != nil {
		return true
	}
	defer in.Close()
	wanted := p.append(nil)
	for offset := range offsetsAfter(in, int64(f.bytes), wanted) {
		b, err := ReadBlock(io.NewSectionReader(in, offset, maxBlockBytes))
		if err != nil || !bytes.HasPrefix(b.place(), wanted[:replicaBytes]) || b.Last() <= p.Index {
			break
		}
		p.Index = b.Last()
		if !yield(b) {
			return false
		}
	}
	return true
}

// offsetsAfter yields, by a file's directory, where the replica's blocks are that end after an encoded place.
func offsetsAfter(in io.ReaderAt, size int64, place []byte) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		row := make([]byte, rowBytes)
		if n, _ := in.ReadAt(row[:countBytes], max(size-countBytes, 0)); n < countBytes {
			return
		}
		count := int(binary.BigEndian.Uint32(row))
		start := size - countBytes - int64(count)*rowBytes
		load := func(i int) bool {
			n, _ := in.ReadAt(row, max(start, 0)+int64(i)*rowBytes)
			return n == rowBytes
		}
		i := sort.Search(count, func(i int) bool { return !load(i) || bytes.Compare(row[:placeBytes], place) > 0 })
		for ; i < count && load(i) && bytes.HasPrefix(row, place[:replicaBytes]); i++ {
			if !yield(int64(min(binary.BigEndian.Uint64(row[placeBytes:]), uint64(size)))) {
				return
			}
		}
	}
}
