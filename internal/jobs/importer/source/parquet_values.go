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
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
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

// fits reports whether an element's annotation suits the type in which its values are stored.
func fits(e *format.SchemaElement) bool {
	stored := e.Type.V
	integer, fixed := stored == format.Int32 || stored == format.Int64, stored == format.FixedLenByteArray
	switch logicalTypeOf(e).(type) {
	case *format.StringType, *format.EnumType, *format.JsonType:
		return stored == format.ByteArray || fixed
	case *format.DecimalType:
		return integer || stored == format.ByteArray || fixed
	case *format.DateType, *format.TimeType, *format.IntType:
		return integer
	case *format.TimestampType:
		return stored == format.Int64
	case *format.UUIDType, *format.Float16Type:
		return fixed
	}
	return fixed || !isInterval(e)
}

func isInterval(e *format.SchemaElement) bool {
	return e.ConvertedType.Valid && e.ConvertedType.V == deprecated.Interval
}

func scalarOf(e *format.SchemaElement) *scalar {
	switch t := logicalTypeOf(e).(type) {
	case *format.StringType, *format.EnumType:
		return &scalar{appendText, appendQuoted}
	case *format.JsonType:
		return &scalar{appendText, appendJSON}
	case *format.DecimalType:
		return literal(func(to []byte, v parquet.Value) []byte { return appendDecimal(to, v, int(t.Scale)) })
	case *format.DateType:
		return quoted(appendDate)
	case *format.TimeType:
		return quoted(func(to []byte, v parquet.Value) []byte { return appendTime(to, v, t) })
	case *format.TimestampType:
		return quoted(func(to []byte, v parquet.Value) []byte { return appendTimestamp(to, v, t) })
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
		return literal(func(to []byte, v parquet.Value) []byte { return strconv.AppendBool(to, v.Boolean()) })
	case format.Int32, format.Int64:
		return literal(func(to []byte, v parquet.Value) []byte { return strconv.AppendInt(to, signed(v), 10) })
	case format.Int96:
		return quoted(appendInt96)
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

// endless returns DuckDB's word for the largest or the smallest value of a date or a timestamp, or nothing for any other.
func endless(n, largest int64) string {
	switch n {
	case largest:
		return "infinity"
	case -largest:
		return "-infinity"
	}
	return ""
}

const secondsPerDay = 24 * 60 * 60

func appendDate(to []byte, v parquet.Value) []byte {
	if word := endless(signed(v), math.MaxInt32); word != "" {
		return append(to, word...)
	}
	return time.Unix(signed(v)*secondsPerDay, 0).UTC().AppendFormat(to, time.DateOnly)
}

func momentOf(n int64, unit format.TimeUnit) time.Time {
	perSecond := int64(time.Second / unit.Value.Duration())
	return time.Unix(n/perSecond, n%perSecond*int64(unit.Value.Duration())).UTC()
}

const localTimestamp, localTime = "2006-01-02T15:04:05.999999999", "15:04:05.999999999"

func appendZone(to []byte, utc bool) []byte {
	if utc {
		return append(to, 'Z')
	}
	return to
}

func appendTimestamp(to []byte, v parquet.Value, t *format.TimestampType) []byte {
	if word := endless(v.Int64(), math.MaxInt64); word != "" {
		return append(to, word...)
	}
	return appendZone(momentOf(v.Int64(), t.Unit).AppendFormat(to, localTimestamp), t.IsAdjustedToUTC)
}

func appendTime(to []byte, v parquet.Value, t *format.TimeType) []byte {
	moment := momentOf(signed(v), t.Unit)
	if moment.Unix() == secondsPerDay {
		return appendZone(append(to, "24:00:00"...), t.IsAdjustedToUTC)
	}
	return appendZone(moment.AppendFormat(to, localTime), t.IsAdjustedToUTC)
}

// appendInt96 reads Spark's and Impala's timestamps, which are the nanoseconds of a Julian day and name no zone.
func appendInt96(to []byte, v parquet.Value) []byte {
	const unixEpoch = 2440588
	words := v.Int96()
	return time.Unix((int64(words[2])-unixEpoch)*secondsPerDay, int64(words[1])<<32|int64(words[0])).UTC().AppendFormat(to, localTimestamp)
}

func appendInterval(to []byte, v parquet.Value) []byte {
	word := func(i int) uint32 { return binary.LittleEndian.Uint32(v.ByteArray()[4*i:]) }
	return fmt.Appendf(to, `{"months":%d,"days":%d,"milliseconds":%d}`, word(0), word(1), word(2))
}
