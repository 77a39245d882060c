// Package jsonfield finds a field of a JSON object by its path, so that indexes, exports and scans all mean the same by one.
//
// A dot in a path is nesting, or else part of a name, as in the columns of an imported CSV file.
package jsonfield

import (
	"errors"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"
)

// ErrTwice ends a sentence about a path that an object has twice. Programs differ in which of the two they take, so Waybill takes neither.
var ErrTwice = errors.New("is given twice")

// Search is a path, and what an object has there.
type Search struct {
	Path string
	// Found does not exist if the object lacks the field. A number has only its text.
	Found gjson.Result
	Err   error
	// first and others are the lengths of the names that have begun the path. Few objects have a second.
	first  int
	others []int
}

// Find fills in some new searches, in one pass. They are of no use unless the value is a JSON object, and valid only while it is unchanged.
func Find(value []byte, searches []Search) (isObject bool) {
	text := unsafe.String(unsafe.SliceData(value), len(value))
	return pastSpace(text, pastObject(text, pastSpace(text, 0), 1, searches)) == len(text)
}

// show takes an object's next member, whose value has been checked.
func show(searches []Search, name, value string) {
	for i := range searches {
		// Most names differ from a path in their first letter.
		if s := &searches[i]; name != "" && at(s.Path, 0) == name[0] && s.Err == nil {
			s.see(name, value)
		}
	}
}

func (s *Search) see(name, value string) {
	rest, leads := strings.CutPrefix(s.Path, name)
	if !leads || rest != "" && rest[0] != '.' {
		return
	}
	var field gjson.Result
	if rest == "" {
		field = parse(value)
	} else if value[0] == '{' {
		inner := []Search{{Path: rest[1:]}}
		pastObject(value, 0, 1, inner)
		field, s.Err = inner[0].Found, inner[0].Err
	}
	if s.first == len(name) || slices.Contains(s.others, len(name)) || s.Found.Exists() && field.Exists() {
		s.Err = ErrTwice
	}
	if s.first == 0 {
		s.first = len(name)
	} else {
		s.others = append(s.others, len(name))
	}
	if field.Exists() {
		s.Found = field
	}
}

// parse spares a number the work of making it a float.
func parse(value string) gjson.Result {
	switch c := value[0]; {
	case c == '"':
		return gjson.Result{Type: gjson.String, Raw: value, Str: unquote(value)}
	case c <= '9':
		return gjson.Result{Type: gjson.Number, Raw: value}
	}
	return gjson.Parse(value)
}

func unquote(quoted string) string {
	if strings.IndexByte(quoted, '\\') >= 0 {
		return gjson.Parse(quoted).Str
	}
	return quoted[1 : len(quoted)-1]
}
