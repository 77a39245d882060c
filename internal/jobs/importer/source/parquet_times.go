package source

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
)

// timestampLayout has nine digits whatever a column's unit, so that the texts of all files sort by time, and equal times are equal.
const timestampLayout = "2006-01-02T15:04:05.000000000"

const (
	secondsPerDay = 24 * 60 * 60
	// julianDayOf1970 is the day from which INT96 is counted on.
	julianDayOf1970 = 2440588
)

func startOfDay(days int64) time.Time { return time.Unix(days*secondsPerDay, 0).UTC() }

// momentOf is for a unit of a second or less.
func momentOf(n int64, unit time.Duration) time.Time {
	perSecond := int64(time.Second / unit)
	return time.Unix(n/perSecond, n%perSecond*int64(unit)).UTC()
}

// momentOfInt96 reads Spark's and Impala's timestamps, which are the nanoseconds of a Julian day and name no zone.
func momentOfInt96(v parquet.Value) time.Time {
	days, nanoseconds := splitInt96(v)
	return time.Unix(days*secondsPerDay, nanoseconds).UTC()
}

func splitInt96(v parquet.Value) (daysSince1970, nanoseconds int64) {
	words := v.Int96()
	return int64(int32(words[2])) - julianDayOf1970, int64(words[1])<<32 | int64(words[0])
}

func appendZone(to []byte, utc bool) []byte {
	if utc {
		return append(to, 'Z')
	}
	return to
}

// dates is for values from which days gives the days since 1970.
func dates(days func(parquet.Value) int64) *scalar {
	return quoted(func(to []byte, v parquet.Value) []byte {
		return startOfDay(days(v)).AppendFormat(to, time.DateOnly)
	})
}

func timestamps(unit time.Duration, utc bool) *scalar {
	return quoted(func(to []byte, v parquet.Value) []byte {
		return appendZone(momentOf(v.Int64(), unit).AppendFormat(to, timestampLayout), utc)
	})
}

func int96Timestamps(moment func(parquet.Value) time.Time, utc bool) *scalar {
	return quoted(func(to []byte, v parquet.Value) []byte {
		return appendZone(moment(v).AppendFormat(to, timestampLayout), utc)
	})
}

// appendSign appends a minus if a length of time needs one, and returns its size.
func appendSign(to []byte, n int64, unit time.Duration) (_ []byte, seconds, nanoseconds uint64) {
	size, perSecond := uint64(n), uint64(time.Second/unit)
	if n < 0 {
		to, size = append(to, '-'), -size
	}
	return to, size / perSecond, size % perSecond * uint64(unit)
}

// clocks is for times of day. Some writers keep lengths of time in them, so the hours have no bound, and may have a sign.
func clocks(unit time.Duration, utc bool) *scalar {
	return quoted(func(to []byte, v parquet.Value) []byte {
		to, seconds, nanoseconds := appendSign(to, signed(v), unit)
		return appendZone(fmt.Appendf(to, "%02d:%02d:%02d.%09d", seconds/3600, seconds/60%60, seconds%60, nanoseconds), utc)
	})
}

// durations gives numbers of seconds, which are the same for any unit, and sort in an index.
func durations(unit time.Duration) *scalar {
	return literal(func(to []byte, v parquet.Value) []byte {
		to, seconds, nanoseconds := appendSign(to, signed(v), unit)
		to = fmt.Appendf(to, "%d.%09d", seconds, nanoseconds)
		return bytes.TrimSuffix(bytes.TrimRight(to, "0"), []byte("."))
	})
}

// floorDivide returns a remainder that is not negative.
func floorDivide(n, by int64) (quotient, remainder int64) {
	if n%by < 0 {
		return n/by - 1, n%by + by
	}
	return n / by, n % by
}

// periods is for pandas' periods, which are counted from 1970, and writes them as pandas does. It returns nil for an unknown frequency.
func periods(frequency string) *scalar {
	// A multiple, as in 15min, says how long a period lasts, and not how it is counted.
	base, anchor, _ := strings.Cut(strings.TrimLeft(frequency, "0123456789"), "-")
	text := func(of func(n int64) string) *scalar {
		return quoted(func(to []byte, v parquet.Value) []byte { return append(to, of(v.Int64())...) })
	}
	every := func(seconds int64, layout string) *scalar {
		return text(func(n int64) string { return time.Unix(n*seconds, 0).UTC().Format(layout) })
	}
	within := func(perYear int64, layout string) *scalar {
		return text(func(n int64) string {
			years, part := floorDivide(n, perYear)
			return fmt.Sprintf(layout, 1970+years, part+1)
		})
	}
	fraction := func(unit time.Duration, digits string) *scalar {
		return text(func(n int64) string { return momentOf(n, unit).Format(time.DateTime + digits) })
	}
	switch base {
	case "Y", "A":
		return text(func(n int64) string { return fmt.Sprintf("%04d", 1970+n) })
	case "Q":
		return within(4, "%04dQ%d")
	case "M":
		return within(12, "%04d-%02d")
	case "W":
		lastDay := int64(strings.Index("SUN MON TUE WED THU FRI SAT", anchor) / len("SUN "))
		return text(func(n int64) string {
			end := 7*n + lastDay - 4 // 1970 began on a Thursday.
			return startOfDay(end-6).Format(time.DateOnly) + "/" + startOfDay(end).Format(time.DateOnly)
		})
	case "B":
		return text(func(n int64) string {
			weeks, weekday := floorDivide(n+3, 5)
			return startOfDay(7*weeks + weekday - 3).Format(time.DateOnly)
		})
	case "D":
		return every(secondsPerDay, time.DateOnly)
	case "h", "H":
		return every(3600, "2006-01-02 15:04")
	case "min", "T":
		return every(60, "2006-01-02 15:04")
	case "s", "S":
		return every(1, time.DateTime)
	case "ms", "L":
		return fraction(time.Millisecond, ".000")
	case "us", "U":
		return fraction(time.Microsecond, ".000000")
	case "ns", "N":
		return fraction(time.Nanosecond, ".000000000")
	}
	return nil
}
