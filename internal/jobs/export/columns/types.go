package columns

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/api"
)

const (
	// A decimal of up to shortDigits is an int32, one of up to narrowDigits an int64, and one of up to wideDigits has wideBytes.
	shortDigits, narrowDigits, wideDigits, wideBytes = 9, 18, 38, 16
	secondsPerDay                                    = 24 * 60 * 60
)

// kind is a field's type.
type kind struct {
	node parquet.Node
	// wants ends the sentence "the field is not ...".
	wants string
	// convert gets a member that is not null. It never rounds, except to the nearest float.
	convert func(*gjson.Result) (_ parquet.Value, fits bool)
}

var kinds = map[string]kind{
	"string":       {parquet.String(), "a string, number or boolean with only whole characters", toString},
	"json":         {parquet.JSON(), "JSON", toJSON},
	"int":          {parquet.Int(64), "a whole number of 64 bits", fromText(toInt)},
	"float":        {parquet.Leaf(parquet.DoubleType), "a number that a float can hold", fromText(toFloat)},
	"bool":         {parquet.Leaf(parquet.BooleanType), "true or false", fromText(toBool)},
	"date":         {parquet.Date(), "a date such as 2027-01-05", fromText(toDate)},
	"timestamp":    {parquet.Timestamp(parquet.Microsecond), "an RFC 3339 time with a zone, in whole microseconds (timestamp_ns takes finer ones)", fromText(toMicros)},
	"timestamp_ns": {parquet.Timestamp(parquet.Nanosecond), "an RFC 3339 time with a zone, between the years 1678 and 2261", fromText(toNanos)},
}

var decimalType = regexp.MustCompile(`^decimal\(\s*(\d{1,2})\s*,\s*(\d{1,2})\s*\)$`)

func kindOf(name string) (kind, error) {
	name = strings.ToLower(name)
	if k, found := kinds[name]; found {
		return k, nil
	}
	if parts := decimalType.FindStringSubmatch(name); parts != nil {
		precision, _ := strconv.Atoi(parts[1]) // The pattern admits only digits.
		scale, _ := strconv.Atoi(parts[2])
		if precision > 0 && precision <= wideDigits && scale <= precision {
			return decimal(precision, scale), nil
		}
	}
	return kind{}, api.Errorf(api.Code_INVALID, "the type %q is none of string, int, float, bool, date, timestamp, timestamp_ns, json "+
		"and decimal(P,S), which has P digits, %d at most, and S of them after the point", name, wideDigits)
}

func toString(member *gjson.Result) (parquet.Value, bool) {
	text := member.Raw
	if member.Type == gjson.String {
		text = member.Str
	}
	return inPlace(text), member.Type != gjson.JSON && !lostCharacter(member)
}

func inPlace(text string) parquet.Value {
	return parquet.ByteArrayValue(unsafe.Slice(unsafe.StringData(text), len(text)))
}

// lostCharacter reports whether the parser has put U+FFFD in the place of half a surrogate pair.
func lostCharacter(member *gjson.Result) bool {
	const replacement = string(utf8.RuneError)
	got := strings.Count(member.Str, replacement)
	return got > 0 && got > strings.Count(member.Raw, replacement)+strings.Count(strings.ToLower(member.Raw), `\ufffd`)
}

func toJSON(member *gjson.Result) (parquet.Value, bool) {
	return inPlace(member.Raw), true
}

// fromText lets a type take strings too, and an empty one for null, since an import of CSV stores every cell as a string.
func fromText(parse func(string) (parquet.Value, bool)) func(*gjson.Result) (parquet.Value, bool) {
	return func(member *gjson.Result) (parquet.Value, bool) {
		switch {
		case member.Type != gjson.String:
			return parse(member.Raw)
		case member.Str == "":
			return parquet.NullValue(), true
		}
		return parse(member.Str)
	}
}

// number has an exponent that is small enough to work out.
var number = regexp.MustCompile(`^[-+]?\d+(\.\d+)?([eE][-+]?\d{1,3})?$`)

// scaledShort is scaled for numbers that are short and plain, as most are. It refuses all others.
func scaledShort(text string, scale int) (n int64, ok bool) {
	digits, negative := strings.CutPrefix(text, "-")
	whole, fraction, pointed := strings.Cut(digits, ".")
	if whole == "" || pointed && fraction == "" || len(fraction) > scale || len(whole)+scale > narrowDigits {
		return 0, false
	}
	for i := range len(digits) {
		if digit := digits[i] - '0'; digit <= 9 {
			n = 10*n + int64(digit)
		} else if i != len(whole) {
			return 0, false
		}
	}
	for range scale - len(fraction) {
		n *= 10
	}
	if negative {
		n = -n
	}
	return n, true
}

// scaled returns a number times a power of ten, or nil if that is not whole.
func scaled(text string, scale int) *big.Int {
	const longest = 400
	if n, short := scaledShort(text, scale); short {
		return big.NewInt(n)
	}
	if len(text) > longest || !number.MatchString(text) {
		return nil
	}
	exact, ok := new(big.Rat).SetString(text)
	if !ok || !exact.Mul(exact, new(big.Rat).SetInt(tenToThe(scale))).IsInt() {
		return nil
	}
	return exact.Num()
}

func tenToThe(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

func toInt(text string) (parquet.Value, bool) {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return parquet.Int64Value(n), true
	}
	n := scaled(text, 0)
	if n == nil || !n.IsInt64() {
		return parquet.Value{}, false
	}
	return parquet.Int64Value(n.Int64()), true
}

func decimal(precision, scale int) kind {
	physical := parquet.Int64Type
	if precision <= shortDigits {
		physical = parquet.Int32Type
	} else if precision > narrowDigits {
		physical = parquet.FixedLenByteArrayType(wideBytes)
	}
	limit, modulus := tenToThe(precision), new(big.Int).Lsh(big.NewInt(1), 8*wideBytes)
	narrow := func(n int64) parquet.Value {
		if precision <= shortDigits {
			return parquet.Int32Value(int32(n))
		}
		return parquet.Int64Value(n)
	}
	return kind{
		node:  parquet.Decimal(scale, precision, physical),
		wants: fmt.Sprintf("a number with up to %d digits before the point and %d after it", precision-scale, scale),
		convert: fromText(func(text string) (parquet.Value, bool) {
			if n, short := scaledShort(text, scale); short && precision <= narrowDigits {
				return narrow(n), max(n, -n) < limit.Int64()
			}
			switch n := scaled(text, scale); {
			case n == nil || n.CmpAbs(limit) >= 0:
				return parquet.Value{}, false
			case precision <= narrowDigits:
				return narrow(n.Int64()), true
			default:
				twosComplement := n.Mod(n, modulus)
				return parquet.FixedLenByteArrayValue(twosComplement.FillBytes(make([]byte, wideBytes))), true
			}
		}),
	}
}

// toFloat also takes the words that an import of Parquet stores for what JSON has no number for.
func toFloat(text string) (parquet.Value, bool) {
	n, err := strconv.ParseFloat(text, 64)
	return parquet.DoubleValue(n), err == nil && !strings.ContainsAny(text, "xX_")
}

func toBool(text string) (parquet.Value, bool) {
	yes := strings.EqualFold(text, "true")
	return parquet.BooleanValue(yes), yes || strings.EqualFold(text, "false")
}

func toDate(text string) (parquet.Value, bool) {
	day, err := time.Parse(time.DateOnly, text)
	return parquet.Int32Value(int32(day.Unix() / secondsPerDay)), err == nil
}

func parseTime(text string) (time.Time, bool) {
	const longest = len("2027-01-05T09:30:00.123456789")
	// The parser would drop a tenth digit after the point.
	if len(text) > longest && strings.Trim(text[len(time.DateTime)+1:longest+1], "0123456789") == "" {
		return time.Time{}, false
	}
	t, err := time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "T", 1))
	return t, err == nil
}

func toMicros(text string) (parquet.Value, bool) {
	t, ok := parseTime(text)
	return parquet.Int64Value(t.UnixMicro()), ok && t.Nanosecond()%int(time.Microsecond) == 0
}

func toNanos(text string) (parquet.Value, bool) {
	t, ok := parseTime(text)
	return parquet.Int64Value(t.UnixNano()), ok && t.After(time.Unix(0, math.MinInt64)) && t.Before(time.Unix(0, math.MaxInt64))
}
