package source

import (
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

// What Parquet has no type for, a writer stores as plain numbers, or not at all, and explains in a note in the footer.

const pandasNote = "pandas"

var wantedNotes = []string{pandasNote, arrowNote, sparkVersionNote, sparkSchemaNote, sparkCalendarNote, sparkInt96Note, sparkZoneNote}

// heedNotes gives a file's columns the meanings that its writer would read.
func heedNotes(root *column, file *pages.File) {
	top := topColumns{}
	for _, c := range root.children {
		top[c.name] = c
	}
	heedArrow(top, file.Notes[arrowNote])
	heedSpark(root, top, file.Notes)
	pandas := gjson.Parse(file.Notes[pandasNote])
	if byFastparquet(file) {
		heedFastparquet(top, pandas)
	}
	addRangeIndex(root, top, pandas.Get("index_columns.0"), file.Rows)
}

type topColumns map[string]*column

// meaning changes how a column that holds values is read, if it is stored as the note's writer would store it. Programs that
// rewrite a file may copy a note that no longer fits.
type meaning func(leaf *column)

// explain takes a meaning, or nil, for each leaf of a note's field. Notes nest their types in other ways than the schema does,
// but have the leaves in the same order.
func (t topColumns) explain(name string, meanings []meaning) {
	if t[name] == nil {
		return
	}
	leaves := t[name].leaves(nil)
	if len(leaves) != len(meanings) {
		return
	}
	for i, mean := range meanings {
		if mean != nil {
			mean(leaves[i])
		}
	}
}

// isBare reports whether a column is stored in a type, and has no annotation but that of an integer.
func (c *column) isBare(stored format.Type) bool {
	logical := logicalTypeOf(c.element)
	_, integer := logical.(*format.IntType)
	return c.element.Type.V == stored && (logical == nil || integer)
}

func ifBare(stored format.Type, as *scalar) meaning {
	return func(leaf *column) {
		if leaf.isBare(stored) {
			leaf.scalar = as
		}
	}
}

func byFastparquet(file *pages.File) bool { return strings.HasPrefix(file.Writer, "fastparquet") }

// heedFastparquet finds the durations that are stored as times of day, and pandas' mark for "not a time".
func heedFastparquet(top topColumns, pandas gjson.Result) {
	pandas.Get("columns").ForEach(func(_, noted gjson.Result) bool {
		top.explain(noted.Get("name").String(), []meaning{func(leaf *column) {
			switch t := logicalTypeOf(leaf.element).(type) {
			case *format.TimestampType:
				leaf.leastIsNull = true
			case *format.TimeType:
				switch noted.Get("numpy_type").Str {
				case "timedelta64[us]", "timedelta64[ns]":
					leaf.scalar, leaf.leastIsNull = durations(t.Unit.Value.Duration()), true
				case "timedelta64[s]", "timedelta64[ms]": // Version 2025.12 calls those counts microseconds, and misreads them itself.
					leaf.unknown, leaf.instead = "of durations that fastparquet has given two units", "timedelta64[us]"
				}
			}
		}})
		return true
	})
}

// addRangeIndex adds the column of an index of evenly spaced numbers, of which pandas keeps only the bounds and the step.
func addRangeIndex(root *column, top topColumns, index gjson.Result, rows int64) {
	start, stop, step := index.Get("start").Int(), index.Get("stop").Int(), index.Get("step").Int()
	named := index.Get("name").Type != gjson.Null
	if index.Get("kind").Str != "range" || !named && start == 0 && step == 1 {
		return
	}
	// A file that is a piece of the frame, or has several frames, has no such index for pandas either.
	if rangeLength(start, stop, step) != uint64(rows) {
		return
	}
	// Arrow gives a stored index this name if it has none of its own.
	names := []string{"__index_level_0__"}
	if named {
		names = slices.Insert(names, 0, index.Get("name").String())
	}
	for _, name := range names {
		if top[name] == nil {
			root.addComputed(name, integers, func(row int64) parquet.Value { return parquet.Int64Value(start + row*step) })
			return
		}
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
