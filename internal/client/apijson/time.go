package apijson

import (
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// ParseTime reads a decimal timestamp, an RFC 3339 time, or a negative duration counted from now.
//
// It never returns zero, which stands for the present. A time outside what a timestamp can hold
// becomes the nearest one that it can, and is then refused as not covered like any other.
func ParseTime(text string, now time.Time) (hlc.Timestamp, error) {
	if text != "" && strings.Trim(text, "0123456789") == "" {
		n, _ := strconv.ParseUint(text, 10, 64) // On overflow, the largest value.
		return min(max(n, 1), hlc.Max), nil
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return FromTime(t), nil
	}
	if d, err := time.ParseDuration(text); err == nil && text[0] == '-' {
		return FromTime(now.Add(d)), nil
	}
	return 0, api.Errorf(api.Code_INVALID,
		"%q is not a time: give a decimal timestamp, RFC 3339 such as 2027-01-05T09:30:00Z, or a negative duration such as -5m", text)
}

// FromTime returns the timestamp nearest to t. It is never zero.
func FromTime(t time.Time) hlc.Timestamp { return hlc.Timestamp(max(t.Sub(time.Unix(0, 0)), 1)) }
