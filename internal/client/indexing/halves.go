package indexing

import (
	"bytes"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/jsonfield"
)

// JSON can spell half of a surrogate pair, as when a text was cut within an emoji. An entry has U+FFFD in its place, and so sorts as
// that. But such a text equals no other: a lookup cannot name it, and passes over it where it names U+FFFD.

// Equals reports whether a value, whose entry lies within a lookup's bounds, really has the first so many fields that the lookup names.
func Equals(x *wire.Index, named int, value, entry []byte) bool {
	if !bytes.Contains(entry, []byte(string(utf8.RuneError))) {
		return true
	}
	searches := make([]jsonfield.Search, named)
	for i := range searches {
		searches[i].Path = x.Fields[i]
	}
	jsonfield.Find(value, searches)
	return !slices.ContainsFunc(searches, func(s jsonfield.Search) bool { return hasHalf(s.Found.Raw) })
}

// hasHalf takes valid JSON.
func hasHalf(text string) bool {
	const escapeBytes = len(`\u0000`)
	escaped := func(i int) rune {
		if i+escapeBytes > len(text) || text[i:i+2] != `\u` {
			return 0
		}
		code, _ := strconv.ParseUint(text[i+2:i+escapeBytes], 16, 16)
		return rune(code)
	}
	for i := 0; i < len(text); i++ {
		switch {
		case text[i] != '\\':
		case !utf16.IsSurrogate(escaped(i)):
			i++
		case utf16.DecodeRune(escaped(i), escaped(i+escapeBytes)) == utf8.RuneError:
			return true
		default:
			i += 2*escapeBytes - 1
		}
	}
	return false
}
