package cli

import (
	"encoding/json"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/jsonfield"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// rowView says what a scan prints of each row. The zero value prints its key and value.
type rowView struct {
	keysOnly bool
	fields   []string
	// others counts the values in which fields were looked for, and that are no JSON objects.
	others int
}

func addViewFlags(cmd *cobra.Command) *rowView {
	v := &rowView{}
	cmd.Flags().BoolVar(&v.keysOnly, "keys-only", false, "leave out the values")
	cmd.Flags().StringSliceVar(&v.fields, "fields", nil, "print the fields `A,B` of JSON values in place of the values, with dots for nesting")
	cmd.MarkFlagsMutuallyExclusive("keys-only", "fields")
	cmd.Args = cobra.MatchAll(cmd.Args, func(*cobra.Command, []string) error {
		for i, name := range v.fields {
			if name == "" || name == "key" || name == "key_base64" || name == "cursor" || slices.Contains(v.fields[:i], name) {
				return usagef("--fields cannot print %q: each column needs a name of its own, and key, key_base64 and cursor are taken", name)
			}
		}
		return nil
	})
	return v
}

func (v *rowView) columns() []string {
	if v.keysOnly || v.fields != nil {
		return append([]string{"key"}, v.fields...)
	}
	return []string{"key", "value"}
}

// members returns a value's top-level members, and those of the view's fields that lie deeper.
func (v *rowView) members(value []byte) (members map[string]json.RawMessage) {
	if json.Unmarshal(value, &members) != nil || members == nil {
		v.others++
		return nil
	}
	for _, name := range v.fields {
		if _, has := members[name]; !has && strings.Contains(name, ".") {
			if deep := []jsonfield.Search{{Path: name}}; jsonfield.Find(value, deep) && deep[0].Err == nil && deep[0].Found.Exists() {
				members[name] = json.RawMessage(deep[0].Found.Raw)
			}
		}
	}
	return members
}

func (v *rowView) object(row waybill.Row) apijson.Object {
	if !v.keysOnly && v.fields == nil {
		return apijson.Row(row.Key, row.Value)
	}
	object := apijson.Object{}.Bytes("key", row.Key)
	if v.keysOnly {
		return object
	}
	members := v.members(row.Value)
	for _, name := range v.fields {
		if raw, has := members[name]; has && utf8.Valid(raw) {
			object = object.With(name, raw)
		} else if has {
			object = object.Bytes(name, fieldBytes(raw))
		}
	}
	return object
}

func (v *rowView) line(row waybill.Row) string {
	switch {
	case v.keysOnly:
		return showBytes(row.Key)
	case v.fields == nil:
		return showBytes(row.Key) + "\t" + showBytes(row.Value)
	}
	cells, members := []string{showBytes(row.Key)}, v.members(row.Value)
	for _, name := range v.fields {
		cells = append(cells, showBytes(fieldBytes(members[name])))
	}
	return strings.Join(cells, "\t")
}

// printScan is printView for keys and values.
func (a *app) printScan(scan iter.Seq2[waybill.Row, error], cursor waybill.Cursor) error {
	return a.printView(scan, &rowView{}, cursor)
}

// printView prints a scan and then, if it has a cursor and has given all its rows, that.
func (a *app) printView(scan iter.Seq2[waybill.Row, error], view *rowView, cursor waybill.Cursor) error {
	// The cursor's line is the row without a key.
	list := listing[waybill.Row]{
		columns: view.columns(), importable: true,
		object: func(row waybill.Row) apijson.Object {
			if row.Key == nil {
				return apijson.Cursor(string(cursor))
			}
			return view.object(row)
		},
		line: func(row waybill.Row) string {
			if row.Key == nil {
				return showCursor(cursor)
			}
			return view.line(row)
		},
	}
	if cursor != "" {
		list.columns = append(list.columns, "cursor")
	}
	err := list.print(a, func(yield func(waybill.Row, error) bool) {
		for row, err := range scan {
			if !yield(row, err) || err != nil {
				return
			}
		}
		if cursor != "" {
			yield(waybill.Row{}, nil)
		}
	})
	if view.others > 0 {
		a.logf("%d values are no JSON objects, so their rows have no fields", view.others)
	}
	return err
}
