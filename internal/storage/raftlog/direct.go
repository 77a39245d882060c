package raftlog

import (
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A side file of directBytes or more is written past the page cache. Only a restore of many GB makes such files. Filling the
	// cache with them costs more than any other step of that, and pushes out what clients read.
	directBytes = 6 << 20
	// Such writes go in pieces, whose memory and length must be multiples of a sector.
	directPieceBytes, sectorBytes = 2 << 20, 4 << 10
)

var directPieces = sync.Pool{New: func() any { return new([directPieceBytes + sectorBytes]byte) }}

// writeWhole fills an empty file, and does not sync it.
func writeWhole(file vfs.File, content []byte) error {
	done := 0
	if len(content) >= directBytes && setDirect(file, true) {
		done = writeDirect(file, content[:len(content)/sectorBytes*sectorBytes])
		setDirect(file, false)
	}
	_, err := file.WriteAt(content[done:], int64(done))
	return err
}

// writeDirect returns how far it has come. It leaves any failure for an ordinary write to meet, or to get round.
func writeDirect(file vfs.File, content []byte) (done int) {
	room := directPieces.Get().(*[directPieceBytes + sectorBytes]byte)
	defer directPieces.Put(room)
	piece := room[-uintptr(unsafe.Pointer(room))%sectorBytes:][:directPieceBytes]
	for done < len(content) {
		n := copy(piece, content[done:])
		if _, err := file.WriteAt(piece[:n], int64(done)); err != nil {
			break
		}
		done += n
	}
	return done
}
