package indexing

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Between returns the entries whose first fields equal some values, and whose next is at least one and below another.
// Each value is JSON. An empty bound is none.
func Between(x *wire.Index, equals [][]byte, atLeast, below []byte) (s span.Span, err error) {
	named := len(equals)
	if len(atLeast)+len(below) > 0 {
		named++
	}
	if named > len(x.Fields) {
		return s, api.Errorf(api.Code_INVALID, "the lookup goes by %d fields, but the index %q is on %s", named, x.Name, strings.Join(x.Fields, ","))
	}
	common := x.Entries().Start
	for _, value := range equals {
		if common, err = extend(common, value); err != nil {
			return s, err
		}
	}
	// The span ends short of the next ID's entries, or a transaction's reads of two indexes could be joined into one.
	s = span.Span{Start: common, End: append(slices.Clip(common), aboveTypes)}
	if len(atLeast) > 0 {
		s.Start, err = extend(common, atLeast)
	}
	if len(below) > 0 && err == nil {
		s.End, err = extend(common, below)
	}
	// A longer bound tells no two entries apart by the rest of its bytes.
	longest := len(x.Entries().Start) + MaxFieldBytes + 1
	return span.Span{Start: s.Start[:min(len(s.Start), longest)], End: s.End[:min(len(s.End), longest)]}, err
}

func extend(key, text []byte) ([]byte, error) {
	value := gjson.ParseBytes(text)
	if !json.Valid(text) || !isScalar(value) {
		return nil, api.Errorf(api.Code_INVALID, "an index has only strings, numbers, true and false, so it cannot look up %.80q", text)
	}
	if hasHalf(value.Raw) {
		return nil, api.Errorf(api.Code_INVALID, "a text with half of a surrogate pair cannot be looked up")
	}
	key, err := appendValue(slices.Clip(key), value)
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "the number %.80s %v", text, err)
	}
	return key, nil
}

// Quote returns a string as JSON. Unlike the standard library, it keeps bytes that are not UTF-8, as a row's field does.
func Quote(text string) string {
	quoted := []byte{'"'}
	for _, b := range []byte(text) {
		if b < ' ' || b == '"' || b == '\\' {
			const hex = "0123456789abcdef"
			quoted = append(quoted, '\\', 'u', '0', '0', hex[b>>4], hex[b&15])
		} else {
			quoted = append(quoted, b)
		}
	}
	return string(append(quoted, '"'))
}
