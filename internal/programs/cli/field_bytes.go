package cli

import (
	"bytes"
	"encoding/json"
	"regexp"
	"strconv"
)

// stringEscape matches one character's escape in a JSON string: a surrogate pair, half of one, or any other.
var stringEscape = regexp.MustCompile(`\\u[dD][89abAB]..\\u[dD][c-fC-F]..|\\u....|\\.`)

// fieldBytes returns what a valid JSON string stands for, and any other JSON as it is written. Go's decoder would put U+FFFD in
// the place of bytes that are not UTF-8, and of half a surrogate pair. Here the first stay, and the second gets its three bytes of WTF-8.
func fieldBytes(raw json.RawMessage) []byte {
	if !bytes.HasPrefix(raw, []byte(`"`)) {
		return raw
	}
	return stringEscape.ReplaceAllFunc(raw[1:len(raw)-1], func(escape []byte) []byte {
		if code, err := strconv.ParseUint(string(escape[2:]), 16, 16); err == nil && 0xd800 <= code && code <= 0xdfff {
			return []byte{0xed, 0x80 | byte(code>>6)&0x3f, 0x80 | byte(code)&0x3f}
		}
		var character string
		_ = json.Unmarshal([]byte(`"`+string(escape)+`"`), &character) // It is from valid JSON.
		return []byte(character)
	})
}
