package keys

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tallowmere/waybill/internal/base/span"
)

// entriesMark follows the tag in an entry's key. The first release's descriptors had another tag there.
const entriesMark = 0xf0

// An index's keys begin with the tag, the mark and its prefix's length, and go on with that prefix and the index's ID.
// So an entry says by itself whose rows it tells of.
const indexHeadBytes, indexIDBytes = 4, 8

// Entries holds the entries of all indexes.
var Entries = span.Span{Start: []byte{vacantTag, entriesMark}, End: Vacant.End}

// IsEntry is Entries.Contains, for loops over many keys.
func IsEntry(key []byte) bool { return len(key) > 1 && key[0] == vacantTag && key[1] >= entriesMark }

// IsData reports whether a key is a user's, or an entry that was made from one.
func IsData(key []byte) bool { return IsUser(key) || IsEntry(key) }

// AppendIndex appends what all entries of an index begin with. The prefix has no tag.
func AppendIndex(dst, prefix []byte, id uint64) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, vacantTag, entriesMark), uint16(len(prefix)))
	return binary.BigEndian.AppendUint64(append(dst, prefix...), id)
}

// CutIndex undoes AppendIndex, and also returns the rest of the key. The ID is zero if the key is no index's.
func CutIndex(key []byte) (prefix []byte, id uint64, rest []byte) {
	if len(key) < indexHeadBytes || key[0] != vacantTag || key[1] != entriesMark {
		return nil, 0, nil
	}
	end := indexHeadBytes + int(binary.BigEndian.Uint16(key[2:]))
	if len(key) < end+indexIDBytes {
		return nil, 0, nil
	}
	return key[indexHeadBytes:end:end], binary.BigEndian.Uint64(key[end:]), key[end+indexIDBytes:]
}

// Veiled returns a key as messages, logs and reports may show it. An entry has some of a row's value, so only its index is left.
func Veiled(key []byte) []byte {
	_, _, rest := CutIndex(key)
	return slices.Clip(key[:len(key)-len(rest)])
}

// RowsOf returns the users' keys that a span of one index's entries tells of, or the entry at its start if it has no end.
// It is empty for any other span.
func RowsOf(entries span.Span) span.Span {
	prefix, id, _ := CutIndex(entries.Start)
	if id == 0 || len(entries.End) > 0 && !span.Prefix(AppendIndex(nil, prefix, id)).Covers(entries) {
		return span.Span{}
	}
	return span.Prefix(User(prefix))
}

// IndexesIn yields the prefix and ID of each index in a span that was joined from spans of entries. There can be several, since
// release 901ef8be gave the indexes of a restore neighbouring IDs. The first ID is zero if the span begins in no index.
func IndexesIn(entries span.Span) iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		for key := entries.Start; ; {
			prefix, id, _ := CutIndex(key)
			if !yield(prefix, id) || id == 0 {
				return
			}
			key = span.Prefix(AppendIndex(nil, prefix, id)).End
			if bytes.Compare(key, entries.End) >= 0 {
				return
			}
		}
	}
}
