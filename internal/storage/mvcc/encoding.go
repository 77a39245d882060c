package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// The first byte of a stored key names its key space. docs/storage-format.md has the whole layout.
const (
	localSpace   = 'l'
	recordSpace  = 'r'
	versionSpace = 'v'
)

// timestampSuffix is the length of a version's timestamp and of the byte that ends it.
const timestampSuffix = 9

// The first byte of a version's stored value.
const (
	deletedFlag = 1 << iota
	markedFlag
	originFlag
	committedFlag
)

func errMalformed(stored []byte) error {
	return api.Errorf(api.Code_DAMAGED, "the stored entry %.64q is malformed", stored)
}

// appendBound appends the stored key that comes just before all versions of key.
func appendBound(dst, key []byte) []byte {
	return append(append(append(dst, versionSpace), key...), 0)
}

func bound(key []byte) []byte { return appendBound(make([]byte, 0, len(key)+2), key) }

func appendVersionKey(dst, key []byte, ts hlc.Timestamp) []byte {
	return append(binary.BigEndian.AppendUint64(appendBound(dst, key), ts), timestampSuffix)
}

func versionKeyLen(key []byte) int { return len(key) + 2 + timestampSuffix }

func decodeVersionKey(stored []byte) (key []byte, ts hlc.Timestamp, err error) {
	end := len(stored) - timestampSuffix - 1
	if end < 1 || stored[0] != versionSpace || stored[end] != 0 || stored[len(stored)-1] != timestampSuffix {
		return nil, 0, errMalformed(stored)
	}
	if ts = binary.BigEndian.Uint64(stored[end+1:]); ts == 0 {
		return nil, 0, errMalformed(stored)
	}
	return stored[1:end:end], ts, nil
}

func appendVersionValue(dst []byte, v rows.Entry) []byte {
	return append(append(dst, flagsOf(v)), v.Value...)
}

func flagsOf(v rows.Entry) byte {
	if v.Deleted {
		return deletedFlag
	}
	return 0
}

// appendMarkedValue is appendVersionValue for a row of a block that an import ingests.
func appendMarkedValue(dst []byte, row rows.Entry, importID uint64) []byte {
	flags := len(dst)
	dst = binary.BigEndian.AppendUint64(append(dst, flagsOf(row)|markedFlag), importID)
	if row.Origin() != 0 {
		dst[flags] |= originFlag
		dst = binary.AppendUvarint(dst, row.Origin())
	}
	return append(dst, row.Value...)
}

// originOf returns the origin in a stored value that decodeVersion has accepted, or zero.
func originOf(storedValue []byte) (origin uint64) {
	if storedValue[0]&originFlag != 0 {
		origin, _ = binary.Uvarint(storedValue[1+8:])
	}
	return origin
}

// decodeVersion returns an entry that points into its arguments.
func decodeVersion(storedKey, storedValue []byte) (v rows.Entry, err error) {
	if v.Key, v.Timestamp, err = decodeVersionKey(storedKey); err != nil {
		return v, err
	}
	if len(storedValue) == 0 || storedValue[0] > deletedFlag|markedFlag|originFlag && storedValue[0] != markedFlag|committedFlag {
		return v, errMalformed(storedKey)
	}
	v.Deleted, v.Value = storedValue[0]&deletedFlag != 0, storedValue[1:]
	if storedValue[0]&markedFlag != 0 {
		if len(v.Value) < 8 || binary.BigEndian.Uint64(v.Value) == 0 {
			return v, errMalformed(storedKey)
		}
		v.Import, v.Value = binary.BigEndian.Uint64(v.Value), v.Value[8:]
	}
	if storedValue[0]&committedFlag != 0 {
		if len(v.Value) < 8 || binary.BigEndian.Uint64(v.Value) < v.Timestamp {
			return v, errMalformed(storedKey)
		}
		v.Committed, v.Value = binary.BigEndian.Uint64(v.Value), v.Value[8:]
	}
	if storedValue[0]&originFlag != 0 {
		_, n := binary.Uvarint(v.Value)
		if n <= 0 || v.Import == 0 {
			return v, errMalformed(storedKey)
		}
		v.Value = v.Value[n:]
	}
	return v, nil
}

func appendLocalKey(dst, name []byte) []byte {
	return append(append(append(dst, localSpace), name...), 0)
}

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
	return append(append(append(appendRecordBound(dst, kind, key), keyEnds), id...), 0)
}

func recordKind(stored []byte) uint32 { return binary.BigEndian.Uint32(stored[1:]) }

// decodeRecordKey appends the record's key to dst. The ID points into stored.
func decodeRecordKey(dst, stored []byte) (key, id []byte, err error) {
	if len(stored) <= recordPrefix || stored[0] != recordSpace || stored[len(stored)-1] != 0 {
		return nil, nil, errMalformed(stored)
	}
	for rest := stored[recordPrefix : len(stored)-1]; ; {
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
