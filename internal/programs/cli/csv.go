package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// csvWriter writes under --csv the objects that --json would print, each field in the column of its name.
// The column "time" is the field "timestamp" as calendar time.
type csvWriter struct {
	out     *csv.Writer
	columns []string
	cells   []string
}

func newCSVWriter(out io.Writer, columns []string) *csvWriter {
	w := &csvWriter{out: csv.NewWriter(out), columns: columns, cells: make([]string, len(columns))}
	_ = w.out.Write(columns) // flush reports a failure.
	return w
}

func (w *csvWriter) write(object apijson.Object) error {
	clear(w.cells)
	for column, cell := range csvCells(object) {
		i := slices.Index(w.columns, column)
		if i < 0 {
			return fmt.Errorf("--csv has no column for the field %q; use --json", column)
		}
		w.cells[i] = cell
	}
	return w.out.Write(w.cells)
}

// csvCells yields an object's cells, each with the name of its column.
func csvCells(object apijson.Object) iter.Seq2[string, string] {
	return func(yield func(column, cell string) bool) {
		for name, value := range object.Fields() {
			if t, ok := timeOf(value); ok && name == "timestamp" {
				if !yield("time", csvCell(value)) {
					return
				}
				value = strconv.FormatUint(t, 10)
			}
			// Only bytes get this suffix from JSON. On any other field it is part of the user's own name.
			if _, binary := value.([]byte); binary {
				name = strings.TrimSuffix(name, "_base64")
			}
			if !yield(name, csvCell(value)) {
				return
			}
		}
	}
}

func (w *csvWriter) flush() error {
	w.out.Flush()
	return w.out.Error()
}

// writeCSV writes a list that is known in full, with a column for every field that one of its objects has.
func writeCSV(out io.Writer, list []any) error {
	var columns []string
	objects := make([]apijson.Object, len(list))
	for i, item := range list {
		var err error
		if objects[i], err = asObject(item); err != nil {
			return err
		}
		for column := range csvCells(objects[i]) {
			if !slices.Contains(columns, column) {
				columns = append(columns, column)
			}
		}
	}
	w := newCSVWriter(out, columns)
	for _, object := range objects {
		if err := w.write(object); err != nil {
			return err
		}
	}
	return w.flush()
}

// asObject returns the fields of anything that JSON writes as an object.
func asObject(item any) (object apijson.Object, err error) {
	if object, ok := item.(apijson.Object); ok {
		return object, nil
	}
	text, err := json.Marshal(item)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		var name json.Token
		var value any
		if name, err = decoder.Token(); err == nil {
			err = decoder.Decode(&value)
			object = object.With(name.(string), value)
		}
	}
	return object, err
}

func timeOf(value any) (hlc.Timestamp, bool) {
	switch t := value.(type) {
	case apijson.Timestamp:
		return hlc.Timestamp(t), true
	case waybill.Timestamp:
		return hlc.Timestamp(t), true
	}
	return 0, false
}

func csvCell(value any) string {
	if t, ok := timeOf(value); ok {
		if t == 0 {
			return ""
		}
		return hlc.Format(t)
	}
	switch v := value.(type) {
	case nil:
		return ""
	case string:
		return source.SpreadsheetCell(v)
	case []byte:
		return source.SpreadsheetCell(string(v))
	case json.RawMessage:
		if bytes.HasPrefix(v, []byte(`"`)) {
			return source.SpreadsheetCell(string(fieldBytes(v)))
		}
		const digitsKept = 15 // by a spreadsheet
		if digits := strings.Replace(strings.TrimPrefix(string(v), "-"), ".", "", 1); len(digits) > digitsKept && strings.Trim(digits, "0123456789") == "" {
			return source.SpreadsheetCell(string(v))
		}
	}
	var text bytes.Buffer
	_ = apijson.Write(&text, value) // --json writes the same value.
	if s := ""; json.Unmarshal(text.Bytes(), &s) == nil {
		return source.SpreadsheetCell(s)
	}
	if cell := strings.TrimSpace(text.String()); strings.ContainsAny(cell, `"`) {
		return source.SpreadsheetCell(cell)
	}
	return strings.TrimSpace(text.String())
}
