package source

import (
	"math"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

// What Parquet has no type for, a writer stores as plain numbers, or not at all, and explains in a note in the footer.

var wantedNotes = []string{pandasNote, arrowNote, sparkVersionNote, sparkSchemaNote, sparkCalendarNote, sparkInt96Note, sparkZoneNote}

// heedNotes gives a file's columns the meanings that its writer would read.
func heedNotes(root *column, file *pages.File, name string) {
	if byDuckDB(file) {
		heedDuckDB(root)
	}
	heedArrow(unexplainedIn(root), file.Notes[arrowNote])
	heedSpark(root, unexplainedIn(root), file.Notes)
	if byFastparquet(file) {
		heedFastparquet(root, file.Notes[pandasNote])
	}
	addRangeIndex(root, file, name)
}

// topColumns has, by their names, those that a note has not explained yet. Several may have one name.
type topColumns map[string][]*column

func unexplainedIn(root *column) topColumns {
	top := topColumns{}
	for _, c := range root.children {
		top[c.name] = append(top[c.name], c)
	}
	return top
}

// meaning changes how a column that holds values is read, if it is stored as the note's writer would store it. Programs that
// rewrite a file may copy a note that no longer fits.
type meaning func(leaf *column)

// explain takes a meaning, or nil, for each leaf of a note's next field. Notes nest their types in other ways than the schema does,
// but have the leaves in the same order. A damaged note may have any number, so read stops once it has more than most.
func (t topColumns) explain(name string, read func(most int) []meaning) {
	if len(t[name]) == 0 {
		return
	}
	leaves := t[name][0].leaves(nil)
	t[name] = t[name][1:]
	meanings := read(len(leaves))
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

func byDuckDB(file *pages.File) bool { return strings.HasPrefix(file.Writer, "DuckDB") }

// heedDuckDB finds the infinite dates and timestamps. To other writers those numbers are times like any other.
func heedDuckDB(root *column) {
	for _, leaf := range root.leaves(nil) {
		switch logicalTypeOf(leaf.element).(type) {
		case *format.DateType:
			leaf.scalar = orEndless(leaf.scalar, math.MaxInt32)
		case *format.TimestampType:
			leaf.scalar = orEndless(leaf.scalar, math.MaxInt64)
		}
	}
}

// orEndless gives DuckDB's words for the largest value and for its negative.
func orEndless(finite *scalar, largest int64) *scalar {
	either := func(other appender, quote string) appender {
		return func(to []byte, v parquet.Value) ([]byte, error) {
			switch signed(v) {
			case largest:
				return append(to, quote+"infinity"+quote...), nil
			case -largest:
				return append(to, quote+"-infinity"+quote...), nil
			}
			return other(to, v)
		}
	}
	return &scalar{either(finite.text, ""), either(finite.json, `"`)}
}
