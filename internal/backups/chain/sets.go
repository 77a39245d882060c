package chain

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Minus returns the keys of a that are not in b.
func Minus(a, b span.Set) span.Set {
	if len(b) == 0 {
		return a
	}
	var rest span.Set
	for _, s := range a {
		rest = append(rest, b.Gaps(s)...)
	}
	return rest
}

// Union returns the keys of a and b.
func Union(a, b span.Set) span.Set { return span.NewSet(slices.Concat(a, b)...) }

// Hull returns the smallest span that covers a set, which must not be empty.
func Hull(set span.Set) span.Span { return span.Span{Start: set[0].Start, End: set[len(set)-1].End} }

// Overlaps reports whether the set holds a key of s.
func Overlaps(set span.Set, s span.Span) bool {
	i := endingAfter(set, s.Start)
	return i < len(set) && set[i].Overlaps(s)
}

// Holds reports whether key is in the set.
func Holds(set span.Set, key []byte) bool {
	i := endingAfter(set, key)
	return i < len(set) && set[i].Contains(key)
}

func endingAfter(set span.Set, key []byte) int {
	return sort.Search(len(set), func(i int) bool { return bytes.Compare(set[i].End, key) > 0 })
}

// UsersOf leaves the outcomes under callers' own IDs out of a scope.
func UsersOf(set span.Set) span.Set { return Minus(set, span.Set{keys.Txns}) }

// Describe writes a set of keys for a message.
func Describe(set span.Set) string {
	if len(set) > 0 && len(UsersOf(set)) == 0 {
		return "the outcomes of transactions"
	}
	set = UsersOf(set)
	parts := make([]string, len(set))
	for i, s := range set {
		from, to := keys.Quote(keys.Bare(s.Start)), keys.Quote(keys.Bare(s.End))
		switch {
		case s.Equal(keys.Users):
			parts[i] = "all keys"
		case s.Equal(span.Key(s.Start)):
			parts[i] = "the key " + from
		case bytes.Equal(s.End, keys.Users.End):
			parts[i] = "the keys from " + from + " on"
		default:
			parts[i] = "the keys from " + from + " to " + to
		}
	}
	return strings.Join(parts, " and ")
}
