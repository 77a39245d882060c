package waybill

import (
	"strconv"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// Timestamp orders commits. It is close to the commit's time in Unix nanoseconds. Zero means none.
// In JSON it is a string of decimal digits.
type Timestamp uint64

// At returns the timestamp of a calendar time.
func At(t time.Time) Timestamp { return Timestamp(apijson.FromTime(t)) }

// ParseTimestamp reads a decimal timestamp, an RFC 3339 time, or a negative duration such as "-5m",
// which counts back from this machine's clock.
func ParseTimestamp(text string) (Timestamp, error) {
	t, err := apijson.ParseTime(text, time.Now())
	return Timestamp(t), err
}

// Time returns t as calendar time, in UTC.
func (t Timestamp) Time() time.Time { return hlc.Time(uint64(t)) }

func (t Timestamp) String() string { return strconv.FormatUint(uint64(t), 10) }

// MarshalText implements [encoding.TextMarshaler].
func (t Timestamp) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (t *Timestamp) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*t = Timestamp(n)
	return err
}
