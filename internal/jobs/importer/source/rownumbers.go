package source

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
)

var errNotRowNumbers = errors.New("column 1 has no name, and its numbers do not count the rows from 0 or 1; " +
	"name it, or remove it, as index=False does in pandas")

// rowNumbers is what one chunk has of the numbers that pandas and R put in a first column with no name.
// They are left out of the rows, which loses nothing only if they merely count.
type rowNumbers struct {
	// first stands on line, which is zero if there are none.
	line, first, next uint64
}

// add reports whether the cell is the next number.
func (r *rowNumbers) add(cell string, line uint64) bool {
	n, err := strconv.ParseUint(cell, 10, 64)
	if r.line == 0 {
		*r = rowNumbers{line, n, n}
	}
	r.next++
	return err == nil && r.next == n+1 && (cell[0] != '0' || cell == "0")
}

// checkRowNumbers requires each chunk to count on from the one before it.
func checkRowNumbers(in Input, chunks []rowNumbers) error {
	slices.SortFunc(chunks, func(a, b rowNumbers) int { return cmp.Compare(a.line, b.line) })
	for i, r := range chunks {
		if i == 0 && r.first > 1 || i > 0 && r.first != chunks[i-1].next {
			return in.errorAt(r.line, errNotRowNumbers)
		}
	}
	return nil
}
