// Package sheet packs a few KiB of versions with their keys apart from their values.
//
// The values of a sheet's live rows are compressed by themselves, as those of a table's block are. So a restore can put
// them in a table as they are stored, under new timestamps and another import. docs/reference/backup-format.md has the layout.
package sheet

import (
	"encoding/binary"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// The flags in a sheet's first byte.
const (
	authorsFlag = 1 << iota
	sumFlag
)

// The flags beneath the length of a version's value.
const (
	deletedFlag = 1 << iota
	importFlag
	flagBits = iota
)

const (
	sumBytes = 16
	// maxBytes bounds a sheet's keys, and each of its parts, whatever the sheet claims.
	maxBytes = 64 << 20
)

var errMalformed = api.Errorf(api.Code_DAMAGED, "a sheet of rows is malformed")

// Sheet is a sheet whose keys have been spelled out. A version is live if it is the first of its key there, and no deletion.
// The zero Sheet is ready for Cut, which uses its memory again.
type Sheet struct {
	// Stored is the sheet as it came.
	Stored []byte
	// Authors says that each value starts with the length of its author's name, and the name.
	Authors bool
	// Sum counts the live versions. If Summed, it is their fingerprint.
	Sum    fingerprint.Sum
	Summed bool
	// Newest is the highest timestamp. Imports has each that wrote a version, perhaps several times.
	Newest  hlc.Timestamp
	Imports []uint64
	// Live has the live versions' values.
	Live Part

	heads, other Part
	versions     []version
	keys         []byte
}

type version struct {
	timestamp        hlc.Timestamp
	imported         uint64
	key, keyEnd      uint32
	value, valueEnd  uint32
	shared           uint32
	deleted, notLive bool
}

// Cut reads the heads of a block's first sheet, and returns the sheets after it. The sheet has a version, its versions are
// in order, and it points into the block.
func (s *Sheet) Cut(block []byte) (rest []byte, err error) {
	if len(block) == 0 {
		return nil, errMalformed
	}
	flags, rest := block[0], block[1:]
	if flags > authorsFlag|sumFlag {
		return nil, api.Errorf(api.Code_REFUSED, "a sheet of rows has flags that this program does not know: use a newer one")
	}
	s.Authors, s.Summed, s.Sum = flags&authorsFlag != 0, flags&sumFlag != 0, fingerprint.Sum{}
	if s.Summed {
		if len(rest) < sumBytes {
			return nil, errMalformed
		}
		s.Sum.High, s.Sum.Low, rest = binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:]), rest[sumBytes:]
	}
	for _, p := range [...]*Part{&s.heads, &s.Live, &s.other} {
		if rest, err = p.cut(rest); err != nil {
			return nil, err
		}
	}
	s.Stored = block[:len(block)-len(rest)]
	prefetch.Slice(rest) // The next sheet's heads.
	if err := s.heads.unpack(); err != nil {
		return nil, err
	}
	if !s.parse(s.heads.content) {
		return nil, errMalformed
	}
	return rest, nil
}

// uvarint reads a number at an offset, and returns the offset after it, or one beyond the data.
func uvarint(data []byte, at int) (x uint64, next int) {
	for shift := uint(0); at < len(data); shift += 7 {
		b := data[at]
		if x, at = x|uint64(b&0x7f)<<(shift&63), at+1; b < 0x80 {
			return x, at
		}
	}
	return 0, len(data) + 1
}

func (s *Sheet) parse(heads []byte) (wellFormed bool) {
	// In a merge of many links, what is written here has left the cache since the last sheet.
	const stride, usualKey = 8, 24
	versions, keys := s.versions[:0], s.keys[:0]
	s.Imports = s.Imports[:0]
	var timestamp, newest, imported, live, liveBytes, otherBytes uint64
	var previous []byte
	for at := 0; at < len(heads); {
		if len(versions)%stride == 0 {
			prefetch.Room(versions[:min(len(versions)+2*stride, cap(versions))], stride)
			prefetch.Room(keys[:min(len(keys)+2*stride*usualKey, cap(keys))], stride*usualKey)
		}
		var shared, own, size, distance uint64
		shared, at = uvarint(heads, at)
		own, at = uvarint(heads, at)
		size, at = uvarint(heads, at)
		distance, at = uvarint(heads, at)
		if size&importFlag != 0 {
			if imported, at = uvarint(heads, at); imported != 0 {
				s.Imports = append(s.Imports, imported)
			}
		}
		if at > len(heads) || own > uint64(len(heads)-at) || shared > uint64(len(previous)) || size>>flagBits > maxBytes || len(keys) > maxBytes {
			return false
		}
		before := timestamp
		timestamp += distance>>1 ^ -(distance & 1)
		v := version{timestamp: timestamp, imported: imported, shared: uint32(shared), deleted: size&deletedFlag != 0}
		switch {
		case own == 0 && shared > 0 && shared == uint64(len(previous)) && timestamp < before:
			v.key, v.notLive = uint32(len(keys)-len(previous)), true
		case own > 0 && (shared == uint64(len(previous)) || heads[at] > previous[shared]):
			v.key, v.notLive = uint32(len(keys)), v.deleted
			keys = append(append(keys, previous[:shared]...), heads[at:at+int(own)]...)
			previous, at = keys[v.key:], at+int(own)
		default:
			return false
		}
		if v.notLive {
			v.value, otherBytes = uint32(otherBytes), otherBytes+size>>flagBits
		} else {
			v.value, liveBytes, live = uint32(liveBytes), liveBytes+size>>flagBits, live+1
		}
		v.keyEnd, v.valueEnd = uint32(len(keys)), v.value+uint32(size>>flagBits)
		versions, newest = append(versions, v), max(newest, timestamp)
	}
	s.versions, s.keys, s.Newest, s.Sum.Rows = versions, keys, newest, live
	return len(versions) > 0 && liveBytes == uint64(s.Live.Bytes) && otherBytes == uint64(s.other.Bytes)
}

// Forget leaves the sheet with no version.
func (s *Sheet) Forget() { s.versions = s.versions[:0] }

// Len returns the number of versions.
func (s *Sheet) Len() int { return len(s.versions) }

// Key returns that of version i.
func (s *Sheet) Key(i int) []byte {
	v := &s.versions[i]
	return s.keys[v.key:v.keyEnd:v.keyEnd]
}

// Shared returns how much that key has in common with the one before.
func (s *Sheet) Shared(i int) int { return int(s.versions[i].shared) }

// LastKey returns that of the last version.
func (s *Sheet) LastKey() []byte { return s.Key(s.Len() - 1) }

// TableBytes returns about what the sheet takes in a table, which does not compress keys, and has one of each block in its index.
func (s *Sheet) TableBytes() int {
	return len(s.Stored) - len(s.heads.Stored) + s.heads.Bytes + len(s.LastKey())
}

// LiveBytes returns how much of Live version i takes, or false if it is not live.
func (s *Sheet) LiveBytes(i int) (int, bool) {
	v := &s.versions[i]
	return int(v.valueEnd - v.value), !v.notLive
}

// Unpack decompresses the values, and checks them as far as their form goes.
func (s *Sheet) Unpack() error {
	if err := s.Live.unpack(); err != nil {
		return err
	}
	if err := s.other.unpack(); err != nil || !s.Authors {
		return err
	}
	for i := range s.versions {
		if value := s.value(&s.versions[i]); len(value) == 0 || len(value) <= int(value[0]) {
			return errMalformed
		}
	}
	return nil
}

func (s *Sheet) value(v *version) []byte {
	values := s.Live.content
	if v.notLive {
		values = s.other.content
	}
	return values[v.value:v.valueEnd:v.valueEnd]
}

// Read makes e point to version i, once the sheet is unpacked.
func (s *Sheet) Read(i int, e *rows.Entry) {
	v := &s.versions[i]
	e.Key, e.Value, e.Deleted = s.keys[v.key:v.keyEnd:v.keyEnd], s.value(v), v.deleted
	e.Timestamp, e.Import, e.Committed, e.Attributes, e.Author = v.timestamp, v.imported, 0, 0, nil
	if !s.Authors {
		return
	}
	end := 1 + int(e.Value[0])
	if end > 1 {
		e.Author = e.Value[1:end:end]
	}
	e.Value = e.Value[end:]
}

// Prefetch brings what Read has just given, and what it needs next, into the processor's cache. A merge reads more sheets in
// turn than the processor can follow by itself.
func (s *Sheet) Prefetch(e *rows.Entry, next int) {
	const mostBytes = 320
	prefetch.Slice(e.Value[:min(len(e.Value), mostBytes)])
	if next+2 < len(s.versions) {
		prefetch.Struct(&s.versions[next+2])
		prefetch.Slice(s.Key(next))
	}
}

// LiveRows yields the live versions, once the sheet is unpacked. Each is valid until the next.
func (s *Sheet) LiveRows(yield func(*rows.Entry) bool) {
	var e rows.Entry
	for i := range s.versions {
		s.Read(i, &e)
		if !s.versions[i].notLive && !yield(&e) {
			return
		}
	}
}
