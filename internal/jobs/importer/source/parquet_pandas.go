package source

import (
	"bytes"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

// pandasNote describes the frame that pyarrow or fastparquet wrote a file from.
const pandasNote = "pandas"

func byFastparquet(file *pages.File) bool { return strings.HasPrefix(file.Writer, "fastparquet") }

// heedFastparquet finds the durations that are stored as times of day, pandas' mark for "not a time", the zones of INT96, and padded strings.
func heedFastparquet(root *column, note string) {
	top := unexplainedIn(root)
	gjson.Get(note, "columns").ForEach(func(_, noted gjson.Result) bool {
		top.explain(noted.Get("name").String(), func(int) []meaning { return []meaning{fastparquetMeaning(noted)} })
		return true
	})
}

func fastparquetMeaning(noted gjson.Result) meaning {
	return func(leaf *column) {
		switch t := logicalTypeOf(leaf.element).(type) {
		case *format.TimestampType:
			leaf.leastIsNull = true
		case *format.TimeType: // It writes no times of day. The note of a categorical column has only the type of its codes.
			leaf.scalar, leaf.leastIsNull = durations(t.Unit.Value.Duration()), leaf.kind == parquet.Int64
			// Version 2025.12 calls these counts microseconds, and misreads them itself.
			if kind := noted.Get("numpy_type").Str; kind == "timedelta64[s]" || kind == "timedelta64[ms]" {
				leaf.unknown, leaf.instead = "of durations that fastparquet has given two units", "timedelta64[us]"
			}
		case nil, *format.StringType, *format.JsonType:
			switch leaf.kind {
			case parquet.Int96:
				leaf.scalar, leaf.leastIsNull = int96Timestamps(momentOfInt96, noted.Get("metadata.timezone").Str != ""), true
			case parquet.FixedLenByteArray:
				leaf.scalar = &scalar{unpadded(leaf.scalar.text), unpadded(leaf.scalar.json)}
			}
		}
	}
}

func unpadded(whole appender) appender {
	return func(to []byte, v parquet.Value) ([]byte, error) {
		return whole(to, parquet.ByteArrayValue(bytes.TrimRight(v.ByteArray(), "\x00")))
	}
}

// isNotATime reports whether a value is pandas' mark, which is the least 64-bit integer. In INT96 that is a count of nanoseconds.
func isNotATime(v parquet.Value) bool {
	if v.Kind() == parquet.Int96 {
		return momentOfInt96(v).Equal(time.Unix(0, math.MinInt64))
	}
	return v.Int64() == math.MinInt64
}

// laterPart matches fastparquet's names for the files of a folder, but for the first.
var laterPart = regexp.MustCompile(`^part\.[1-9]\d*\.parquet$`)

// addRangeIndex adds the column of an index of evenly spaced numbers, of which pandas keeps only the bounds and the step.
func addRangeIndex(root *column, file *pages.File, name string) {
	index := gjson.Get(file.Notes[pandasNote], "index_columns.0")
	start, stop, step := index.Get("start").Int(), index.Get("stop").Int(), index.Get("step").Int()
	named := index.Get("name").Type != gjson.Null
	if index.Get("kind").Str != "range" || !named && start == 0 && step == 1 || file.Rows == 0 {
		return
	}
	// If frames were added to the noted one, fastparquet counts on, and pyarrow reads no index.
	length := rangeLength(start, stop, step)
	if length < uint64(file.Rows) && !byFastparquet(file) {
		return
	}
	// Arrow gives a stored index this name if it has none of its own.
	names := []string{"__index_level_0__"}
	if named {
		names = slices.Insert(names, 0, index.Get("name").String())
	}
	names = slices.DeleteFunc(names, root.hasChild)
	if len(names) == 0 {
		return
	}
	added := root.addComputed(names[0], integers, func(row int64) parquet.Value { return parquet.Int64Value(start + row*step) })
	// Each file of a folder has the same note, and none says which of the frame's rows it has.
	if length > uint64(file.Rows) || byFastparquet(file) && laterPart.MatchString(path.Base(fileName(name))) {
		added.unknown = "pandas' index of a frame that the file has only a part of"
		added.instead = "a stored column with reset_index(), or leave it out with index=False"
	}
}

func rangeLength(start, stop, step int64) uint64 {
	switch {
	case step > 0 && start < stop:
		return (uint64(stop-start)-1)/uint64(step) + 1
	case step < 0 && start > stop:
		return (uint64(start-stop)-1)/uint64(-step) + 1
	}
	return 0
}
