package source

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tallowmere/waybill/api"
)

// appender appends a value that is not null. Its error ends the sentence "the column ...".
type appender func(to []byte, v parquet.Value) ([]byte, error)

// scalar says how a column's values are written: as text in a key or as a whole value, and within JSON. Neither loses anything.
type scalar struct{ text, json appender }

// literal returns a scalar whose text is JSON.
func literal(text func([]byte, parquet.Value) []byte) *scalar {
	same := func(to []byte, v parquet.Value) ([]byte, error) { return text(to, v), nil }
	return &scalar{same, same}
}

// quoted returns a scalar whose text is a JSON string with nothing to escape.
func quoted(text func([]byte, parquet.Value) []byte) *scalar {
	return &scalar{literal(text).text, func(to []byte, v parquet.Value) ([]byte, error) { return append(text(append(to, '"'), v), '"'), nil }}
}

var (
	texts    = &scalar{appendText, appendQuoted}
	booleans = literal(func(to []byte, v parquet.Value) []byte { return strconv.AppendBool(to, v.Boolean()) })
	integers = literal(func(to []byte, v parquet.Value) []byte { return strconv.AppendInt(to, signed(v), 10) })
)

// fits reports whether an element's annotation suits the type in which its values are stored.
func fits(e *format.SchemaElement) bool {
	stored := e.Type.V
	integer, fixed := stored == format.Int32 || stored == format.Int64, stored == format.FixedLenByteArray
	if fixed && e.TypeLength.V < 0 {
		return false
	}
	switch logicalTypeOf(e).(type) {
	case *format.StringType, *format.EnumType, *format.JsonType:
		return stored == format.ByteArray || fixed
	case *format.DecimalType:
		return integer || stored == format.ByteArray || fixed
	case *format.DateType, *format.TimeType, *format.IntType:
		return integer
	case *format.TimestampType:
		return stored == format.Int64
	case *format.UUIDType:
		return fixed && e.TypeLength.V == 16
	case *format.Float16Type:
		return fixed && e.TypeLength.V == 2
	}
	return fixed && e.TypeLength.V == 12 || !isInterval(e)
}

func isInterval(e *format.SchemaElement) bool {
	return e.ConvertedType.Valid && e.ConvertedType.V == deprecated.Interval
}

func scalarOf(e *format.SchemaElement) *scalar {
	switch t := logicalTypeOf(e).(type) {
	case *format.StringType, *format.EnumType:
		return texts
	case *format.JsonType:
		return &scalar{appendText, appendJSON}
	case *format.DecimalType:
		return literal(func(to []byte, v parquet.Value) []byte { return appendDecimal(to, v, int(t.Scale)) })
	case *format.DateType:
		return dates(signed)
	case *format.TimeType:
		return clocks(t.Unit.Value.Duration(), t.IsAdjustedToUTC)
	case *format.TimestampType:
		return timestamps(t.Unit.Value.Duration(), t.IsAdjustedToUTC)
	case *format.UUIDType:
		return quoted(func(to []byte, v parquet.Value) []byte { return append(to, uuid.UUID(v.ByteArray()).String()...) })
	case *format.Float16Type:
		return float(32, halfOf)
	case *format.IntType:
		if !t.IsSigned {
			return literal(appendUnsigned)
		}
	}
	if isInterval(e) {
		return literal(appendInterval)
	}
	switch e.Type.V {
	case format.Boolean:
		return booleans
	case format.Int32, format.Int64:
		return integers
	case format.Int96:
		return int96Timestamps(momentOfInt96, false)
	case format.Float:
		return float(32, func(v parquet.Value) float64 { return float64(v.Float()) })
	case format.Double:
		return float(64, parquet.Value.Double)
	}
	asBase64 := quoted(func(to []byte, v parquet.Value) []byte { return base64.StdEncoding.AppendEncode(to, v.ByteArray()) })
	return &scalar{func(to []byte, v parquet.Value) ([]byte, error) { return append(to, v.ByteArray()...), nil }, asBase64.json}
}

var errBadText = errors.New("is of strings, and has one that is not UTF-8")

func appendText(to []byte, v parquet.Value) ([]byte, error) {
	if !utf8.Valid(v.ByteArray()) {
		return to, errBadText
	}
	return append(to, v.ByteArray()...), nil
}

func appendQuoted(to []byte, v parquet.Value) ([]byte, error) {
	if !utf8.Valid(v.ByteArray()) {
		return to, errBadText
	}
	if len(v.ByteArray()) > api.MaxValueBytes { // Escapes could make it six times as long.
		return to, fmt.Errorf("has a string that is over the limit of %d bytes for a value", api.MaxValueBytes)
	}
	return appendString(to, string(v.ByteArray())), nil
}

func appendJSON(to []byte, v parquet.Value) ([]byte, error) {
	out := bytes.NewBuffer(to)
	if !utf8.Valid(v.ByteArray()) || json.Compact(out, v.ByteArray()) != nil {
		return to, errors.New("is of JSON, and has a value that is none")
	}
	return out.Bytes(), nil
}

func signed(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

func appendUnsigned(to []byte, v parquet.Value) []byte {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(to, uint64(v.Uint32()), 10)
	}
	return strconv.AppendUint(to, v.Uint64(), 10)
}

// float writes the fewest digits that read back the same. What JSON has no number for becomes a string.
func float(bits int, of func(parquet.Value) float64) *scalar {
	text := func(to []byte, v parquet.Value) []byte {
		switch n := of(v); {
		case math.IsInf(n, 1):
			return append(to, "Infinity"...)
		case math.IsInf(n, -1):
			return append(to, "-Infinity"...)
		case n != 0 && (math.Abs(n) < 1e-6 || math.Abs(n) >= 1e21):
			return strconv.AppendFloat(to, n, 'e', -1, bits)
		default:
			return strconv.AppendFloat(to, n, 'f', -1, bits)
		}
	}
	number, word := literal(text), quoted(text)
	return &scalar{number.text, func(to []byte, v parquet.Value) ([]byte, error) {
		if n := of(v); math.IsNaN(n) || math.IsInf(n, 0) {
			return word.json(to, v)
		}
		return number.json(to, v)
	}}
}

// halfOf reads a float of 16 bits: a sign, five of exponent and ten of fraction.
func halfOf(v parquet.Value) float64 {
	bits := int(binary.LittleEndian.Uint16(v.ByteArray()))
	sign, exponent, fraction := float64(1-2*(bits>>15)), bits>>10&0x1f, bits&0x3ff
	switch {
	case exponent == 0:
		return sign * math.Ldexp(float64(fraction), -24)
	case exponent < 0x1f:
		return sign * math.Ldexp(float64(0x400+fraction), exponent-25)
	case fraction == 0:
		return math.Inf(int(sign))
	}
	return math.NaN()
}

// maxScale is beyond any writer's, and bounds what a damaged schema can ask for.
const maxScale = 1000

func appendDecimal(to []byte, v parquet.Value, scale int) []byte {
	var room [20]byte
	var digits []byte
	if kind := v.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
		digits = strconv.AppendInt(room[:0], signed(v), 10)
	} else {
		twosComplement := v.ByteArray()
		n := new(big.Int).SetBytes(twosComplement)
		if n.Bit(max(8*len(twosComplement)-1, 0)) == 1 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(twosComplement))))
		}
		digits = n.Append(room[:0], 10)
	}
	if digits[0] == '-' {
		to, digits = append(to, '-'), digits[1:]
	}
	switch whole := len(digits) - scale; {
	case scale == 0:
		return append(to, digits...)
	case scale < 0 || scale > maxScale:
		return fmt.Appendf(to, "%se%d", digits, -scale)
	case whole <= 0:
		return append(append(append(to, "0."...), bytes.Repeat([]byte("0"), -whole)...), digits...)
	default:
		return append(append(append(to, digits[:whole]...), '.'), digits[whole:]...)
	}
}

func appendInterval(to []byte, v parquet.Value) []byte {
	word := func(i int) uint32 { return binary.LittleEndian.Uint32(v.ByteArray()[4*i:]) }
	return fmt.Appendf(to, `{"months":%d,"days":%d,"milliseconds":%d}`, word(0), word(1), word(2))
}
