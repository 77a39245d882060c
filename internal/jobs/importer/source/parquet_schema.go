package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

// maxDepth keeps a column's levels within a byte.
const maxDepth = 255

// shape says what a group of columns stands for in JSON. With the zero shape, that is an object.
type shape int

const (
	// wrapper is a list, or the group around each of its elements. It stands for its only child.
	wrapper shape = iota + 1
	// dictionary is a map. Its only child repeats, and has a key and a value.
	dictionary
)

// column is a node of a Parquet schema.
type column struct {
	name string
	// label is the name as it starts a member of a JSON object.
	label []byte
	// A value is there if its definition level reaches defined. If the column is repeated, a further element has the repetition level repeats.
	defined, repeats int
	repeated         bool
	// The columns that hold its values are those from firstLeaf up to endLeaf.
	firstLeaf, endLeaf int

	// scalar is nil for a group.
	scalar   *scalar
	kind     parquet.Kind
	shape    shape
	children []*column
	// unknown names a type that cannot be read, and instead what the column may be cast to, if that is not JSON or text.
	unknown, instead string

	// A column is either described by an element of the schema, or has its values computed from the rows' numbers, which start at zero.
	element  *format.SchemaElement
	computed func(row int64) parquet.Value
	// leastIsNull says that the least 64-bit integer stands for null.
	leastIsNull bool
	// zoned says that a note gives an INT96 a zone.
	zoned bool
}

func newColumn(name string, firstLeaf int) *column {
	return &column{name: name, label: append(appendString(nil, name), ':'), firstLeaf: firstLeaf}
}

// addComputed gives the root a last column whose values lie in no page.
func (c *column) addComputed(name string, as *scalar, value func(row int64) parquet.Value) *column {
	added := newColumn(name, c.endLeaf)
	c.endLeaf++
	added.endLeaf, added.defined, added.scalar, added.kind, added.computed = c.endLeaf, 1, as, value(0).Kind(), value
	c.children = append(c.children, added)
	return added
}

func (c *column) hasChild(name string) bool {
	return slices.ContainsFunc(c.children, func(child *column) bool { return child.name == name })
}

func (c *column) computedFrom(row int64) func(*pages.Entry) error {
	return func(e *pages.Entry) error {
		v := c.computed(row)
		row++
		e.Definition, e.Bytes = c.defined, v.AppendBytes(e.Bytes[:0])
		if v.IsNull() {
			e.Definition = 0
		}
		return nil
	}
}

func (c *column) isNull(e *pages.Entry) bool {
	return e.Definition < c.defined || c.leastIsNull && isNotATime(c.kind.Value(e.Bytes))
}

func (c *column) storage() pages.Column {
	return pages.Column{Number: c.firstLeaf, Type: c.element.Type.V, Length: int(c.element.TypeLength.V), Defined: c.defined, Repeats: c.repeats}
}

func (c *column) nested() bool { return c.scalar == nil || c.repeated }

// leaves appends the columns that hold this one's values.
func (c *column) leaves(to []*column) []*column {
	if c.scalar != nil {
		return append(to, c)
	}
	for _, child := range c.children {
		to = child.leaves(to)
	}
	return to
}

func (c *column) supported() error {
	if c.unknown != "" {
		return fmt.Errorf("the column %q is %s, which cannot be imported; cast it to %s", c.name, c.unknown, cmp.Or(c.instead, "JSON or text"))
	}
	if !utf8.ValidString(c.name) {
		return fmt.Errorf("the name of the column %q is not UTF-8", c.name)
	}
	for _, child := range c.children {
		if err := child.supported(); err != nil {
			return err
		}
	}
	return nil
}

// schemaReader makes a tree of a schema's elements, which are in the order of a walk through it.
type schemaReader struct {
	elements []format.SchemaElement
	leaves   int
}

func readSchema(elements []format.SchemaElement) (*column, error) {
	return (&schemaReader{elements: elements}).read(nil, 0)
}

func (s *schemaReader) read(parent *column, depth int) (*column, error) {
	if depth > maxDepth {
		return nil, fmt.Errorf("its columns are nested over %d deep", maxDepth)
	}
	if len(s.elements) == 0 {
		return nil, errors.New("its schema is incomplete")
	}
	e := &s.elements[0]
	s.elements = s.elements[1:]
	c := newColumn(e.Name, s.leaves)
	c.element = e
	if parent != nil {
		c.defined, c.repeats, c.repeated = parent.defined, parent.repeats, e.RepetitionType.V == format.Repeated
		if e.RepetitionType.V != format.Required {
			c.defined++
		}
		if c.repeated {
			c.repeats++
		}
	}
	for range e.NumChildren.V {
		child, err := s.read(c, depth+1)
		if err != nil {
			return nil, err
		}
		c.children = append(c.children, child)
	}
	switch {
	case len(c.children) > 0:
		c.findShape(e)
	case e.Type.Valid && parent != nil:
		c.scalar, c.kind, s.leaves = scalarOf(e), parquet.Kind(e.Type.V), s.leaves+1
		if !fits(e) {
			c.unknown = "of a type that contradicts how it is stored"
		}
	default:
		c.unknown = "a group with no fields"
	}
	c.endLeaf = s.leaves
	return c, nil
}

// findShape follows the format's rules for lists and maps, with those for files of older writers.
func (c *column) findShape(e *format.SchemaElement) {
	only := c.children[0]
	repeats := len(c.children) == 1 && only.repeated
	switch logicalTypeOf(e).(type) {
	case *format.ListType:
		if !repeats {
			return
		}
		c.shape = wrapper
		if len(only.children) == 1 && !only.children[0].repeated && only.name != "array" && only.name != c.name+"_tuple" {
			only.shape = wrapper
		}
	case *format.MapType:
		if repeats && len(only.children) == 2 {
			c.shape = dictionary
		}
		if repeats && len(only.children) == 1 { // A map with no values is the list of its keys.
			c.shape, only.shape = wrapper, wrapper
		}
	case *format.VariantType:
		c.unknown = "a variant"
	}
}

// logicalTypeOf gives the type that an element has, or that its older kind of annotation stands for. It is nil if there is none.
func logicalTypeOf(e *format.SchemaElement) format.LogicalTypeValue {
	if e.LogicalType.Value != nil || !e.ConvertedType.Valid {
		return e.LogicalType.Value
	}
	millis, micros := format.TimeUnit{Value: &format.MilliSeconds{}}, format.TimeUnit{Value: &format.MicroSeconds{}}
	switch e.ConvertedType.V {
	case deprecated.UTF8, deprecated.Enum:
		return &format.StringType{}
	case deprecated.Json:
		return &format.JsonType{}
	case deprecated.List:
		return &format.ListType{}
	case deprecated.Map, deprecated.MapKeyValue:
		return &format.MapType{}
	case deprecated.Decimal:
		return &format.DecimalType{Scale: e.Scale.V, Precision: e.Precision.V}
	case deprecated.Date:
		return &format.DateType{}
	case deprecated.TimeMillis:
		return &format.TimeType{Unit: millis}
	case deprecated.TimeMicros:
		return &format.TimeType{Unit: micros}
	case deprecated.TimestampMillis:
		return &format.TimestampType{Unit: millis, IsAdjustedToUTC: true}
	case deprecated.TimestampMicros:
		return &format.TimestampType{Unit: micros, IsAdjustedToUTC: true}
	case deprecated.Uint8, deprecated.Uint16, deprecated.Uint32, deprecated.Uint64:
		return &format.IntType{}
	}
	return nil
}
