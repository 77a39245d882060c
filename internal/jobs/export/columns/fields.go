// Package columns turns rows into Parquet files with fixed, typed columns. docs/tasks/export.md has the columns and their types.
package columns

import (
	"regexp"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/tallowmere/waybill/api"
)

// maxFields bounds a writer's memory, since each column has a page of its own.
const maxFields = 256

var fixedNames = []string{"key", "value", "timestamp", "deleted", "author"}

// Layout is the columns of an export's files. It is safe for concurrent use.
type Layout struct {
	schema *parquet.Schema
	fields []field
	text   bool
}

// field is a column that comes from a member of each row's JSON value.
type field struct {
	name, path string
	kind
}

// fieldSyntax matches the first of a list of [NAME=]PATH:TYPE. A path may have colons, and a decimal's type has a comma.
var fieldSyntax = regexp.MustCompile(`^\s*(?:([^=,]*[^=,\s])\s*=\s*)?([^=,]*[^=,\s])\s*:\s*(\w+(?:\([^()]*\))?)\s*(?:,|$)`)

// New returns the fixed columns and those of a list such as "kilos:int,to=route.to:string". With text, keys and values are strings.
func New(fields string, text bool) (*Layout, error) {
	l := &Layout{text: text}
	bytes := parquet.Leaf(parquet.ByteArrayType)
	if text {
		bytes = parquet.String()
	}
	root := ordered{Group: parquet.Group{}}
	root.add("key", bytes)
	root.add("value", parquet.Optional(bytes))
	root.add("timestamp", parquet.Int(64))
	root.add("deleted", parquet.Leaf(parquet.BooleanType))
	root.add("author", parquet.Optional(parquet.String()))
	for rest := fields; strings.TrimSpace(rest) != ""; {
		parts := fieldSyntax.FindStringSubmatch(rest)
		if parts == nil {
			return nil, api.Errorf(api.Code_INVALID, "the fields %q are no list of FIELD:TYPE, such as kilos:int,route.to:string", rest)
		}
		f, err := newField(parts[1], parts[2], parts[3])
		if err != nil {
			return nil, err
		}
		// Warehouses tell no two names apart by their case.
		if slices.ContainsFunc(root.names, func(taken string) bool { return strings.EqualFold(taken, f.name) }) {
			return nil, api.Errorf(api.Code_INVALID, "there is a column %q already; give the field another name, as in other=%s:%s", f.name, parts[2], parts[3])
		}
		if l.fields = append(l.fields, f); len(l.fields) > maxFields {
			return nil, api.Errorf(api.Code_INVALID, "an export may have %d fields", maxFields)
		}
		root.add(f.name, parquet.Optional(f.node))
		rest = rest[len(parts[0]):]
	}
	l.schema = parquet.NewSchema("waybill", root)
	return l, nil
}

func newField(name, path, typeName string) (field, error) {
	if slices.Contains(strings.Split(path, "."), "") {
		return field{}, api.Errorf(api.Code_INVALID, "the field %q has a stray dot", path)
	}
	if name == "" {
		name = path
	}
	k, err := kindOf(typeName)
	return field{name: name, path: path, kind: k}, err
}

// ordered is a group whose columns stay in the order in which they were added. A plain one sorts them.
type ordered struct {
	parquet.Group
	names []string
}

func (o *ordered) add(name string, node parquet.Node) {
	o.Group[name], o.names = node, append(o.names, name)
}

func (o ordered) Fields() []parquet.Field {
	fields := o.Group.Fields()
	slices.SortFunc(fields, func(a, b parquet.Field) int {
		return slices.Index(o.names, a.Name()) - slices.Index(o.names, b.Name())
	})
	return fields
}
