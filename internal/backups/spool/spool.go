// Package spool keeps bytes in a node's scratch files on their way to or from blob storage. Requests can thus be far
// larger than the memory that they may take. A few files are written over and over and never synced, so the bytes seldom
// leave the page cache.
//
// Nothing depends on it: a caller that gets no room makes smaller requests, and checks whatever it reads back.
package spool

import (
	"errors"
	"io"
	"sync/atomic"
)

const (
	chunkBytes    = 256 << 10
	chunksPerFile = 256
	// MaxBytes is the most that a Spool's files take.
	MaxBytes = 3 << 30
)

// File is one of a Spool's.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Disk is where a Spool has its files.
type Disk interface {
	Create(number int) (File, error)
	RemoveAll()
	Fits(bytes uint64) bool
}

// Spool gives out room in its files. It is safe for concurrent use. A nil Spool has no room.
type Spool struct {
	disk Disk
	// memory is how much is left to lend.
	memory atomic.Int64

	mu    lock
	files []File
	// free has the most recently used last, since those are in the cache.
	free []chunk
}

type chunk struct {
	file   File
	offset int64
}

// New empties a disk's files. The Spool gives room only while MaxBytes more would fit there.
func New(disk Disk) *Spool {
	disk.RemoveAll()
	return &Spool{disk: disk, mu: make(lock, 1)}
}

// AddMemory lets readers hold so many bytes more in memory, which saves them two copies through the kernel.
func (s *Spool) AddMemory(bytes int64) { s.memory.Add(bytes) }

// TakeMemory reports whether the caller may hold some bytes in memory in place of a [Buffer]. It gives them back with AddMemory.
func (s *Spool) TakeMemory(bytes int64) bool {
	for left := s.memory.Load(); left >= bytes; left = s.memory.Load() {
		if s.memory.CompareAndSwap(left, left-bytes) {
			return true
		}
	}
	return false
}

// lock is held while files are made and removed. Unlike a mutex, it lets a simulated clock go on meanwhile.
type lock chan struct{}

func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }

// Buffer is room in a Spool. It must be freed. An upload that was given up may still read it afterwards, and then fails.
type Buffer struct {
	spool *Spool
	// chunks needs the spool's lock.
	chunks []chunk
}

// NewBuffer returns one with no room yet.
func (s *Spool) NewBuffer() *Buffer { return &Buffer{spool: s} }

// Grow reports whether the buffer has room for size bytes in all, which it takes if it can.
func (b *Buffer) Grow(size int) bool {
	s := b.spool
	if s == nil || !s.disk.Fits(MaxBytes) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(b.chunks)*chunkBytes < size {
		if len(s.free) == 0 {
			added := s.addFile()
			if !added {
				return false
			}
		}
		last := len(s.free) - 1
		b.chunks, s.free = append(b.chunks, s.free[last]), s.free[:last]
	}
	return true
}

func (s *Spool) addFile() bool {
	if len(s.files) >= MaxBytes/(chunksPerFile*chunkBytes) {
		return false
	}
	file, err := s.disk.Create(len(s.files))
	if err != nil {
		return false
	}
	s.files = append(s.files, file)
	for i := int64(chunksPerFile - 1); i >= 0; i-- {
		s.free = append(s.free, chunk{file, i * chunkBytes})
	}
	return true
}

// Free gives up all of the buffer's room. With the last buffer's, the files go.
func (b *Buffer) Free() {
	s := b.spool
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free, b.chunks = append(s.free, b.chunks...), nil
	if len(s.files) == 0 || len(s.free) < len(s.files)*chunksPerFile {
		return
	}
	for _, file := range s.files {
		_ = file.Close() // Nobody needs its content.
	}
	s.disk.RemoveAll()
	s.files, s.free = nil, nil
}

// WriteAt implements io.WriterAt within the buffer's room.
func (b *Buffer) WriteAt(p []byte, offset int64) (int, error) { return b.each(p, offset, File.WriteAt) }

// ReadAt implements io.ReaderAt for bytes that have been written.
func (b *Buffer) ReadAt(p []byte, offset int64) (int, error) { return b.each(p, offset, File.ReadAt) }

var errOutside = errors.New("a scratch file has fewer bytes than it should")

func (b *Buffer) each(p []byte, offset int64, move func(File, []byte, int64) (int, error)) (done int, _ error) {
	b.spool.mu.Lock()
	chunks := b.chunks
	b.spool.mu.Unlock()
	if offset < 0 || offset+int64(len(p)) > int64(len(chunks))*chunkBytes {
		return 0, errOutside
	}
	for done < len(p) {
		c, within := chunks[offset/chunkBytes], offset%chunkBytes
		part := p[done:min(len(p), done+int(chunkBytes-within))]
		if n, err := move(c.file, part, c.offset+within); err != nil && !errors.Is(err, io.EOF) {
			return done, err
		} else if n < len(part) {
			return done, errOutside
		}
		done, offset = done+len(part), offset+int64(len(part))
	}
	return done, nil
}
