package source

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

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
	shape    shape
	children []*column
	// unknown names a type that cannot be read.
	unknown string
}

func (c *column) nested() bool { return c.scalar == nil || c.repeated }

// leaf returns the column beneath this one that holds values and has a given number.
func (c *column) leaf(number int) *column {
	for _, child := range c.children {
		if number < child.endLeaf {
			return child.leaf(number)
		}
	}
	return c
}

func (c *column) supported() error {
	if c.unknown != "" {
		return fmt.Errorf("the column %q is %s, which cannot be imported; cast it to JSON or text", c.name, c.unknown)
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
	return (&schemaReader{elements: elements}).read(nil)
}

func (s *schemaReader) read(parent *column) (*column, error) {
	if len(s.elements) == 0 {
		return nil, errors.New("its schema is incomplete")
	}
	e := &s.elements[0]
	s.elements = s.elements[1:]
	c := &column{name: e.Name, label: append(appendString(nil, e.Name), ':'), firstLeaf: s.leaves}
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
		child, err := s.read(c)
		if err != nil {
			return nil, err
		}
		c.children = append(c.children, child)
	}
	switch {
	case len(c.children) > 0:
		c.findShape(e)
	case e.Type.Valid:
		c.scalar, s.leaves = scalarOf(e), s.leaves+1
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
		if c.shape = wrapper; len(only.children) == 1 && !only.children[0].repeated && only.name != "array" && only.name != c.name+"_tuple" {
			only.shape = wrapper
		}
	case *format.MapType:
		if repeats && len(only.children) == 2 {
			c.shape = dictionary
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
