package indexing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A value begins with its type's byte. No encoding is the beginning of another, and bytes sort as their values do.
const (
	typeFalse = iota + 1
	typeTrue
	typeNegative
	typeZero
	typePositive
	typeString
)

const exponentBytes = 4

var errExponent = errors.New("has an exponent beyond a billion")

func appendValue(dst []byte, v gjson.Result) ([]byte, error) {
	switch v.Type {
	case gjson.False:
		return append(dst, typeFalse), nil
	case gjson.True:
		return append(dst, typeTrue), nil
	case gjson.Number:
		return appendNumber(dst, v.Raw)
	default:
		return appendString(dst, v.Str), nil
	}
}

// appendString ends the text with 0 1, and writes its own zero bytes as 0 2.
func appendString(dst []byte, text string) []byte {
	return append(append(append(dst, typeString), strings.ReplaceAll(text, "\x00", "\x00\x02")...), 0, 1)
}

// appendNumber writes a JSON number as 0.digits times a power of ten, with no zeros at either end. So equal numbers have
// one encoding, and none loses a digit. A negative one has all bits turned over.
func appendNumber(dst []byte, text string) ([]byte, error) {
	text, negative := strings.CutPrefix(text, "-")
	power := "0"
	if i := strings.IndexAny(text, "eE"); i >= 0 {
		text, power = text[:i], text[i+1:]
	}
	whole, fraction, _ := strings.Cut(text, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	if digits == "" {
		return append(dst, typeZero), nil
	}
	exponent, err := strconv.ParseInt(power, 10, 64)
	if err != nil || exponent < -1e9 || exponent > 1e9 {
		return dst, errExponent
	}
	exponent += int64(len(digits) - len(fraction))
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(append(dst, typePositive), uint32(exponent-math.MinInt32))
	dst = append(append(dst, strings.TrimRight(digits, "0")...), 0)
	if negative {
		for i := range dst[start:] {
			dst[start+i] ^= 0xff
		}
		dst[start] = typeNegative
	}
	return dst, nil
}

// skipValue returns what follows an encoded value, which is empty if that is malformed.
func skipValue(encoded []byte) (rest []byte) {
	switch kind, body := encoded[0], encoded[1:]; {
	case kind == typeString:
		_, rest, _ = bytes.Cut(body, []byte{0, 1})
	case kind == typePositive && len(body) > exponentBytes:
		_, rest, _ = bytes.Cut(body[exponentBytes:], []byte{0})
	case kind == typeNegative && len(body) > exponentBytes:
		_, rest, _ = bytes.Cut(body[exponentBytes:], []byte{0xff})
	case kind == typeFalse || kind == typeTrue || kind == typeZero:
		rest = body
	}
	return rest
}
