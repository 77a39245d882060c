// Package span provides intervals of keys and sets of them.
package span

import (
	"bytes"
	"fmt"
	"slices"
)

// Span is the keys from Start up to, but not including, End. Both ends are always real bounds.
type Span struct {
	Start, End []byte
}

// Next returns the first key after key.
func Next(key []byte) []byte { return append(slices.Clip(key), 0) }

// Key returns the span that holds key alone.
func Key(key []byte) Span { return Span{key, Next(key)} }

// Prefix returns the keys that start with prefix, which must have a byte below 0xff.
func Prefix(prefix []byte) Span {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Span{prefix, end}
}

// Empty reports whether s holds no key.
func (s Span) Empty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// IsKey reports whether s holds the key at its start and no other.
func (s Span) IsKey() bool {
	n := len(s.Start)
	return len(s.End) == n+1 && s.End[n] == 0 && bytes.HasPrefix(s.End, s.Start)
}

// Equal reports whether s and o have the same ends.
func (s Span) Equal(o Span) bool { return bytes.Equal(s.Start, o.Start) && bytes.Equal(s.End, o.End) }

// Contains reports whether key lies in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Covers reports whether all of o lies in s.
func (s Span) Covers(o Span) bool {
	return bytes.Compare(s.Start, o.Start) <= 0 && bytes.Compare(o.End, s.End) <= 0
}

// Overlaps reports whether s and o share a key.
func (s Span) Overlaps(o Span) bool { return !s.Intersect(o).Empty() }

// Intersect returns the keys in both s and o.
func (s Span) Intersect(o Span) Span {
	if bytes.Compare(o.Start, s.Start) > 0 {
		s.Start = o.Start
	}
	if bytes.Compare(o.End, s.End) < 0 {
		s.End = o.End
	}
	return s
}

func (s Span) String() string { return fmt.Sprintf("[%q, %q)", s.Start, s.End) }

// Set is spans in key order, none of them empty and no two touching. The zero Set holds no key.
type Set []Span

// NewSet returns the union of spans.
func NewSet(spans ...Span) Set {
	sorted := slices.DeleteFunc(slices.Clone(spans), Span.Empty)
	slices.SortFunc(sorted, func(a, b Span) int { return bytes.Compare(a.Start, b.Start) })
	var set Set
	for _, s := range sorted {
		last := len(set) - 1
		if last < 0 || bytes.Compare(set[last].End, s.Start) < 0 {
			set = append(set, s)
		} else if bytes.Compare(set[last].End, s.End) < 0 {
			set[last].End = s.End
		}
	}
	return set
}

// Gaps returns the parts of s that the set does not hold.
func (set Set) Gaps(s Span) Set {
	first, _ := slices.BinarySearchFunc(set, s.Start, func(held Span, key []byte) int {
		return bytes.Compare(held.End, key)
	})
	var gaps Set
	for _, held := range set[first:] {
		if bytes.Compare(held.Start, s.End) >= 0 {
			break
		}
		if gap := (Span{s.Start, held.Start}); !gap.Empty() {
			gaps = append(gaps, gap)
		}
		s.Start = held.End
	}
	if !s.Empty() {
		gaps = append(gaps, s)
	}
	return gaps
}
