package apijson

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

var (
	// decimalTime also matches the form that commands print, with the calendar time in brackets, and the
	// apostrophe that keeps a spreadsheet from rounding it.
	decimalTime = regexp.MustCompile(`^'?(\d+)(?: \(\d{4}-[-\d:.T]+Z\))?$`)
	// calendarTime has groups for the date, the minute, the seconds, and the offset's hours and minutes or a name for UTC.
	calendarTime = regexp.MustCompile(`(?i)^(\d{4}-\d\d-\d\d)(?:(?:T| +)(\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)?)? *` +
		`(?:(?:UTC|GMT)?([-+]\d\d)(?::?(\d\d))?(?: [A-Z]{3,5})?|(Z|UTC|GMT))?$`)
	daysAndWeeks = regexp.MustCompile(`[\d.]+[dw]`)
)

// ParseTime reads a decimal timestamp, a calendar time with its zone, or a negative duration counted from now.
//
// It never returns zero, which stands for the present. A time outside what a timestamp can hold
// becomes the nearest one that it can, and is then refused as not covered like any other.
func ParseTime(text string, now time.Time) (hlc.Timestamp, error) {
	text = strings.TrimSpace(text)
	if m := decimalTime.FindStringSubmatch(text); m != nil {
		n, _ := strconv.ParseUint(m[1], 10, 64) // On overflow, the largest value.
		return min(max(n, 1), hlc.Max), nil
	}
	if m := calendarTime.FindStringSubmatch(text); m != nil {
		return parseCalendarTime(text, m)
	}
	if d, err := ParseDuration(text); err == nil && text[0] == '-' {
		return FromTime(now.Add(d)), nil
	}
	return 0, api.Errorf(api.Code_INVALID,
		"%.80q is not a time: give a decimal timestamp, RFC 3339 such as 2027-01-05T09:30:00Z, or a negative duration such as -5m or -30d", text)
}

// IsRelative reports whether the text of a time is a duration.
func IsRelative(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), "-") }

func parseCalendarTime(text string, groups []string) (hlc.Timestamp, error) {
	date, minute, seconds, offsetHours, offsetMinutes, utc := groups[1], groups[2], groups[3], groups[4], groups[5], groups[6]
	// The zone of the person, of their machine and of the node that reads the text may all differ.
	if minute == "" || offsetHours+utc == "" {
		return 0, api.Errorf(api.Code_INVALID, "%q is ambiguous: give the time of day and its zone, as in \"%s %[3]sZ\" for UTC or \"%[2]s %[3]s+09:00\"",
			text, date, cmp.Or(minute, "00:00")+seconds)
	}
	t, err := time.Parse(time.RFC3339, date+"T"+minute+cmp.Or(seconds, ":00")+cmp.Or(offsetHours, "+00")+":"+cmp.Or(offsetMinutes, "00"))
	if err != nil {
		return 0, api.Errorf(api.Code_INVALID, "%q is not a time that exists", text)
	}
	return FromTime(t), nil
}

// ParseDuration is [time.ParseDuration] with the units d, for 24 hours, and w, for seven of those.
func ParseDuration(text string) (time.Duration, error) {
	return time.ParseDuration(daysAndWeeks.ReplaceAllStringFunc(text, func(term string) string {
		count, err := strconv.ParseFloat(term[:len(term)-1], 64)
		if err != nil {
			return term
		}
		if strings.HasSuffix(term, "w") {
			count *= 7
		}
		return strconv.FormatFloat(math.Round(count*24*60*60), 'f', 0, 64) + "s"
	}))
}

// FromTime returns the timestamp nearest to t. It is never zero.
func FromTime(t time.Time) hlc.Timestamp { return hlc.Timestamp(max(t.Sub(time.Unix(0, 0)), 1)) }
