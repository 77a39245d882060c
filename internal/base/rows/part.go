package rows

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Part is the share of all keys that the Index-th of Of consumers gets, counted from 1. The zero Part has all keys.
type Part struct{ Index, Of uint32 }

// ParsePart reads "I/N".
func ParsePart(text string) (Part, error) {
	index, of, _ := strings.Cut(text, "/")
	i, badIndex := strconv.ParseUint(index, 10, 31)
	n, badCount := strconv.ParseUint(of, 10, 31)
	if badIndex != nil || badCount != nil || i < 1 || i > n {
		return Part{}, fmt.Errorf("a part is I/N with I from 1 to N, such as 3/16, and not %.40q", text)
	}
	return Part{uint32(i), uint32(n)}, nil
}

// Valid reports whether the part is zero, or one that ParsePart could give.
func (p Part) Valid() bool { return p == Part{} || 1 <= p.Index && p.Index <= p.Of }

// Has reports whether a tagged key is in the part. Stored cursors rely on the answer, so it must never change.
func (p Part) Has(key []byte) bool {
	return p.Of <= 1 || xxhash.Sum64(key)%uint64(p.Of) == uint64(p.Index-1)
}

// String is what ParsePart reads.
func (p Part) String() string { return fmt.Sprintf("%d/%d", max(p.Index, 1), max(p.Of, 1)) }
