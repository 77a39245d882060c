package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// The first byte of a stored key names its key space. internal/storage/lsm/FORMAT.md has the whole layout.
const (
	hintSpace    = 'h'
	localSpace   = 'l'
	recordSpace  = 'r'
	versionSpace = 'v'
)

// The first byte of a version's stored value.
const (
	deletedFlag = 1 << iota
	taggedFlag
	originFlag
	committedFlag
	// deletesFlag tells an import's deletion from a dormant row, which is tagged and deleted too.
	deletesFlag
	authorFlag

	importsDeletion = taggedFlag | deletedFlag | deletesFlag
)

func validFlags(flags byte) bool {
	flags &^= authorFlag
	switch flags {
	case taggedFlag | committedFlag, importsDeletion, importsDeletion | originFlag, importsDeletion | committedFlag:
		return true
	}
	return flags <= deletedFlag|taggedFlag|originFlag
}

func errMalformed(stored []byte) error {
	return api.Errorf(api.Code_DAMAGED, "the stored entry %.64q is malformed", stored)
}

func appendVersionKey(dst, key []byte) []byte { return append(append(dst, versionSpace), key...) }

// versionBounds returns where the versions of the keys in s are stored.
func versionBounds(s span.Span) span.Span {
	return span.Span{Start: appendVersionKey(nil, s.Start), End: appendVersionKey(nil, s.End)}
}

// appendTag appends what comes before the value of a row that an import ingests.
func appendTag(dst []byte, row *rows.Entry, importID uint64) []byte {
	flags := len(dst)
	dst = binary.BigEndian.AppendUint64(append(dst, taggedFlag), importID)
	if row.Deleted {
		dst[flags] |= deletedFlag
	}
	if row.Deletes() {
		dst[flags] |= importsDeletion
	}
	if row.Origin() != 0 {
		dst[flags] |= originFlag
		dst = binary.AppendUvarint(dst, row.Origin())
	}
	return appendAuthor(dst, flags, row.Author)
}

// appendAuthor ends what comes before a version's value, and starts with its flags at the given index. A name
// recurs within a table's block, so compression leaves about three bytes of it.
func appendAuthor(head []byte, flags int, author []byte) []byte {
	if len(author) == 0 {
		return head
	}
	head[flags] |= authorFlag
	return append(append(head, byte(len(author))), author...)
}

// originOf returns the origin in a stored value that decodeVersion has accepted, or zero.
func originOf(storedValue []byte) (origin uint64) {
	if storedValue[0]&originFlag != 0 {
		origin, _ = binary.Uvarint(storedValue[1+8:])
	}
	return origin
}

// decodeVersion makes v point into a stored version.
func decodeVersion(v *rows.Entry, stored entry.Entry) error {
	storedKey, storedValue := stored.Key(), stored.Value()
	if len(storedKey) == 0 || storedKey[0] != versionSpace || stored.Timestamp() == 0 {
		return errMalformed(storedKey)
	}
	v.Key, v.Timestamp, v.Import, v.Committed, v.Attributes, v.Author = storedKey[1:], stored.Timestamp(), 0, 0, 0, nil
	if len(storedValue) == 0 || !validFlags(storedValue[0]) {
		return errMalformed(storedKey)
	}
	v.Deleted, v.Value = storedValue[0]&deletedFlag != 0, storedValue[1:]
	if storedValue[0]&taggedFlag != 0 {
		if len(v.Value) < 8 || binary.BigEndian.Uint64(v.Value) == 0 {
			return errMalformed(storedKey)
		}
		v.Import, v.Value = binary.BigEndian.Uint64(v.Value), v.Value[8:]
		if storedValue[0]&deletesFlag != 0 {
			v.Attributes = rows.DeletesFlag
		}
	}
	if storedValue[0]&committedFlag != 0 {
		if len(v.Value) < 8 || binary.BigEndian.Uint64(v.Value) < v.Timestamp {
			return errMalformed(storedKey)
		}
		v.Committed, v.Value = binary.BigEndian.Uint64(v.Value), v.Value[8:]
	}
	if storedValue[0]&originFlag != 0 {
		_, n := binary.Uvarint(v.Value)
		if n <= 0 || v.Import == 0 {
			return errMalformed(storedKey)
		}
		v.Value = v.Value[n:]
	}
	if storedValue[0]&authorFlag != 0 {
		if len(v.Value) == 0 || len(v.Value) <= int(v.Value[0]) {
			return errMalformed(storedKey)
		}
		end := 1 + int(v.Value[0])
		v.Author, v.Value = v.Value[1:end:end], v.Value[end:]
	}
	return nil
}

func appendLocalKey(dst, name []byte) []byte { return append(append(dst, localSpace), name...) }

// recordPrefix is the length of a record's key space and kind.
const recordPrefix = 5

// In a record's key, a zero byte is followed by one of these. That keeps records in key order
// whatever their IDs.
const (
	keyEnds     = 0x01
	literalZero = 0xff
)

// appendRecordBound appends the stored key that comes just before a kind's records under key.
func appendRecordBound(dst []byte, kind uint32, key []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, recordSpace), kind)
	for zero := bytes.IndexByte(key, 0); zero >= 0; zero = bytes.IndexByte(key, 0) {
		dst, key = append(append(dst, key[:zero+1]...), literalZero), key[zero+1:]
	}
	return append(append(dst, key...), 0)
}

func appendRecordKey(dst []byte, kind uint32, key, id []byte) []byte {
	return append(append(appendRecordBound(dst, kind, key), keyEnds), id...)
}

// recordBounds returns where a kind's records under the keys in s are stored.
func recordBounds(kind uint32, s span.Span) span.Span {
	return span.Span{Start: appendRecordBound(nil, kind, s.Start), End: appendRecordBound(nil, kind, s.End)}
}

func recordKind(stored []byte) uint32 { return binary.BigEndian.Uint32(stored[1:]) }

// decodeRecordKey appends the record's key to dst. The ID points into stored.
func decodeRecordKey(dst, stored []byte) (key, id []byte, err error) {
	if len(stored) <= recordPrefix || stored[0] != recordSpace {
		return nil, nil, errMalformed(stored)
	}
	for rest := stored[recordPrefix:]; ; {
		before, after, _ := bytes.Cut(rest, []byte{0})
		dst = append(dst, before...)
		switch {
		case len(after) > 0 && after[0] == keyEnds:
			return dst, after[1:], nil
		case len(after) > 0 && after[0] == literalZero:
			dst, rest = append(dst, 0), after[1:]
		default:
			return nil, nil, errMalformed(stored)
		}
	}
}
