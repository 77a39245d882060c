package source

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/tidwall/gjson"
)

const (
	sparkVersionNote = "org.apache.spark.version"
	sparkSchemaNote  = "org.apache.spark.sql.parquet.row.metadata"
	// These two mark a file whose dates and timestamps, or whose INT96, are in the legacy calendar. The zone is the writer's.
	sparkCalendarNote = "org.apache.spark.legacyDateTime"
	sparkInt96Note    = "org.apache.spark.legacyINT96"
	sparkZoneNote     = "org.apache.spark.timeZone"
)

func heedSpark(root *column, top topColumns, notes map[string]string) {
	version, schema := notes[sparkVersionNote], notes[sparkSchemaNote]
	if version == "" && schema == "" {
		return
	}
	gjson.Get(schema, "fields").ForEach(func(_, field gjson.Result) bool {
		top.explain(field.Get("name").Str, func(most int) []meaning { return sparkLeaves(nil, field.Get("type"), 0, most) })
		return true
	})
	// Before these versions Spark had only the legacy calendar, and the oldest name no version. Spark compares them as text too.
	_, legacy := notes[sparkCalendarNote]
	_, legacyInt96 := notes[sparkInt96Note]
	legacy, legacyInt96 = legacy || version < "3.0.0", legacyInt96 || version < "3.1.0"
	inUTC := slices.Contains([]string{"UTC", "GMT", "Z", "+00:00", "UCT", "Universal", "Zulu"}, strings.TrimPrefix(notes[sparkZoneNote], "Etc/"))
	for _, leaf := range root.leaves(nil) {
		switch t := logicalTypeOf(leaf.element).(type) {
		case *format.DateType:
			if legacy {
				leaf.scalar = dates(func(v parquet.Value) int64 { return fromJulian(signed(v)) })
			}
		case *format.TimestampType:
			if legacy && t.IsAdjustedToUTC {
				unit := t.Unit.Value.Duration()
				leaf.scalar = legacyTimestamps(func(v parquet.Value) time.Time { return momentOf(v.Int64(), unit) }, true, inUTC)
			}
		case nil:
			if leaf.isBare(format.Int96) && legacyInt96 {
				leaf.scalar = legacyTimestamps(momentInSpark, leaf.zoned, inUTC)
			} else if leaf.isBare(format.Int96) {
				leaf.scalar = int96Timestamps(momentInSpark, leaf.zoned)
			}
		}
	}
}

// sparkLeaves finds Spark's intervals, which are stored as numbers of microseconds or of months.
func sparkLeaves(to []meaning, kind gjson.Result, depth, most int) []meaning {
	switch {
	case depth > maxDepth, len(to) > most:
		return to
	case strings.HasPrefix(kind.Str, "interval year"), strings.HasPrefix(kind.Str, "interval month"):
		return append(to, ifBare(format.Int32, literal(func(to []byte, v parquet.Value) []byte {
			return fmt.Appendf(to, `{"months":%d,"days":0,"milliseconds":0}`, v.Int32())
		})))
	case strings.HasPrefix(kind.Str, "interval "):
		return append(to, ifBare(format.Int64, durations(time.Microsecond)))
	case !kind.IsObject():
		return append(to, nil)
	}
	for _, part := range []string{"elementType", "keyType", "valueType", "sqlType"} {
		if inner := kind.Get(part); inner.Exists() {
			to = sparkLeaves(to, inner, depth+1, most)
		}
	}
	kind.Get("fields").ForEach(func(_, field gjson.Result) bool {
		to = sparkLeaves(to, field.Get("type"), depth+1, most)
		return true
	})
	return to
}

// momentInSpark reads an INT96 as Spark does. Its sum of microseconds overflows for the latest years, in writing and back in reading.
func momentInSpark(v parquet.Value) time.Time {
	days, nanoseconds := splitInt96(v)
	microseconds, rest := floorDivide(nanoseconds, 1000)
	return time.UnixMicro(days*secondsPerDay*1e6 + microseconds).Add(time.Duration(rest)).UTC()
}

// fromJulian takes days since 1970 in the legacy calendar, which is the Julian one up to 1582-10-04. It returns those of the
// Gregorian date that is written alike. A leap day that only the Julian calendar has becomes the first of March, as in Spark.
func fromJulian(days int64) int64 {
	const firstGregorian, marchOfYearZero, daysInFourYears = -141427, -719470, 4*365 + 1
	if days >= firstGregorian {
		return days
	}
	fours, day := floorDivide(days-marchOfYearZero, daysInFourYears)
	year := min(day/365, 3)
	return time.Date(int(4*fours+year), time.March, int(1+day-365*year), 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay
}

var errLegacyTime = errors.New("has a time before 1900 in Spark's legacy calendar, whose meaning depends on the zones of the Java that reads it; " +
	"have Spark write the file again, with spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED")

// legacyTimestamps follows Spark, which moves a time before 1900 by the calendar and by its zone's local mean time. UTC has none.
func legacyTimestamps(moment func(parquet.Value) time.Time, zoned, inUTC bool) *scalar {
	text := func(to []byte, v parquet.Value) ([]byte, error) {
		t := moment(v)
		if t.Year() < 1900 && !inUTC {
			return to, errLegacyTime
		}
		days, seconds := floorDivide(t.Unix(), secondsPerDay)
		t = time.Unix(fromJulian(days)*secondsPerDay+seconds, int64(t.Nanosecond())).UTC()
		return appendZone(t.AppendFormat(to, timestampLayout), zoned), nil
	}
	return &scalar{text, func(to []byte, v parquet.Value) ([]byte, error) {
		to, err := text(append(to, '"'), v)
		return append(to, '"'), err
	}}
}
