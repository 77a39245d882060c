// Package indexing says which entry a row has in an index, and which entries a lookup asks for. It does no I/O.
//
// An entry is a key with no value: the index's own beginning, the row's fields, a zero byte, and the row's key less the prefix.
package indexing

import (
	"bytes"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/jsonfield"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// MaxFieldBytes limits a row's fields in one index, as they are encoded.
const MaxFieldBytes = 1024

// usualFields are sought with no allocation.
const usualFields = 4

// endOfFields sorts below every type's byte, and aboveTypes above.
const endOfFields, aboveTypes = 0, 0xff

// Append appends a row's entry, or nothing if the row has none. It fails with INVALID for a row that cannot be indexed.
func Append(dst []byte, x *wire.Index, key, value []byte) ([]byte, error) {
	if !x.Covers(key) {
		return dst, nil
	}
	searches := make([]jsonfield.Search, 0, usualFields)
	for _, path := range x.Fields {
		searches = append(searches, jsonfield.Search{Path: path})
	}
	if !jsonfield.Find(value, searches) {
		return dst, nil
	}
	entry := keys.AppendIndex(dst, x.Prefix, x.Id)
	head := len(entry)
	var refusal error
	for i, path := range x.Fields {
		field, err := searches[i].Found, searches[i].Err
		if err == nil && !isScalar(field) {
			return dst, nil
		}
		if err == nil {
			entry, err = appendValue(entry, field)
		}
		if err != nil && refusal == nil {
			refusal = api.Errorf(api.Code_INVALID, "the value of %.80q cannot be put in the index %q: its field %q %v", keys.Bare(key), x.Name, path, err)
		}
	}
	if size := len(entry) - head; refusal == nil && size > MaxFieldBytes {
		refusal = api.Errorf(api.Code_INVALID, "the value of %.80q cannot be put in the index %q: its fields take %d bytes, over the limit of %d",
			keys.Bare(key), x.Name, size, MaxFieldBytes)
	}
	if refusal != nil {
		return dst, refusal
	}
	return append(append(entry, endOfFields), key[1+len(x.Prefix):]...), nil
}

// Has reports whether a row, which may be a deletion, has this very entry.
func Has(x *wire.Index, row *wire.Row, entry []byte) bool {
	var room [128]byte
	own, _ := Append(room[:0], x, row.Key, row.Value)
	return !row.Deleted && bytes.Equal(own, entry)
}

// RowOf returns the key of the row that an entry was made from, or nil if it is no entry.
func RowOf(entry []byte) []byte {
	prefix, _, rest := keys.CutIndex(entry)
	for len(rest) > 0 && rest[0] != endOfFields {
		rest = skipValue(rest)
	}
	if len(rest) == 0 {
		return nil
	}
	return slices.Concat(keys.Users.Start, prefix, rest[1:])
}

func isScalar(v gjson.Result) bool { return v.Type != gjson.Null && v.Type != gjson.JSON }
