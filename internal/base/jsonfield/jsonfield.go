// Package jsonfield finds a field of a JSON object by its path, so that indexes, exports and scans all mean the same by one.
//
// A dot in a path is nesting, or else part of a name, as in the columns of an imported CSV file.
package jsonfield

import (
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// ErrTwice ends a sentence about a path that an object has twice. Programs differ in which of the two they take, so Waybill takes neither.
var ErrTwice = errors.New("is given twice")

// Find returns the field, which does not exist if the object lacks it.
func Find(object gjson.Result, path string) (gjson.Result, error) {
	s := Search{Path: path}
	object.ForEach(func(key, value gjson.Result) bool {
		s.See(key.Str, &value)
		return s.Err == nil
	})
	return s.Found, s.Err
}

// Search is Find for a caller that seeks several paths in one pass over an object.
type Search struct {
	Path  string
	Found gjson.Result
	Err   error
	// first and others are the lengths of the names that have begun the path. Few objects have a second.
	first  int
	others []int
}

// See takes the object's next member.
func (s *Search) See(name string, value *gjson.Result) {
	rest, leads := strings.CutPrefix(s.Path, name)
	if !leads || name == "" || rest != "" && rest[0] != '.' || s.Err != nil {
		return
	}
	field := *value
	if rest != "" {
		if field = (gjson.Result{}); value.IsObject() {
			field, s.Err = Find(*value, rest[1:])
		}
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
