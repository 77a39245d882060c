package mvcc

import (
	"bytes"
	"math"
	"math/big"

	"github.com/tallowmere/waybill/internal/base/span"
)

// Size estimates what the versions in s take on disk, compressed. It leaves out those not yet flushed.
func (e *Engine) Size(s span.Span) (uint64, error) {
	if s.Empty() {
		return 0, nil
	}
	view := e.db.Pin()
	defer view.Close()
	size, err := view.Size(versionBounds(s))
	return uint64(size), diskError("measuring a span", err)
}

// walkableBytes is the size up to which SplitKey reads a span, since estimates are coarse.
const walkableBytes = 1 << 20

// SplitKey returns a stored key that divides s into halves of about equal bytes, neither of them
// empty. It returns nil if s has fewer than two keys.
func (e *Engine) SplitKey(s span.Span) ([]byte, error) {
	size, err := e.Size(s)
	if err != nil {
		return nil, err
	}
	var key []byte
	c := e.spanCursor(s)
	if size <= walkableBytes {
		key = middleByWalking(c)
	} else {
		key = e.middleByEstimates(c, s, size)
	}
	if err := c.close(); err != nil {
		return nil, err
	}
	return key, nil
}

func middleByWalking(c *cursor) (key []byte) {
	total := 0
	for c.first(); c.valid; c.next() {
		total += rowBytes(c.Key, c.Value)
	}
	c.first()
	for passed := 0; c.valid && passed < total/2; {
		for c.hold(); c.onHeld(); c.next() {
			passed += rowBytes(c.Key, c.Value)
		}
		if c.valid {
			key = append(key[:0], c.Key...)
		}
	}
	return key
}

// middleByEstimates bisects the key space between two stored keys, which it moves together.
func (e *Engine) middleByEstimates(c *cursor, s span.Span, size uint64) (best []byte) {
	const maxSteps = 64
	if !c.first() {
		return nil
	}
	low := bytes.Clone(c.Key)
	if !c.seekBefore(s.End) {
		return nil
	}
	high := bytes.Clone(c.Key)
	half, bestMiss := size/2, uint64(math.MaxUint64)
	for step := 0; step < maxSteps && bytes.Compare(low, high) < 0 && bestMiss > size/50; step++ {
		between := keyBetween(low, high)
		if !c.seek(between, latest) {
			break
		}
		key := bytes.Clone(c.Key)
		left, err := e.Size(span.Span{Start: s.Start, End: key})
		c.fail(err)
		if miss := max(left, half) - min(left, half); miss < bestMiss {
			best, bestMiss = key, miss
		}
		if left < half {
			low = key
		} else if c.seekBefore(between) {
			high = bytes.Clone(c.Key)
		}
	}
	return best
}

// keyBetween returns a key in (low, high], halfway if both are read as fractions.
func keyBetween(low, high []byte) []byte {
	padded := make([]byte, max(len(low), len(high))+1)
	var sum, term big.Int
	for _, key := range [][]byte{low, high} {
		clear(padded[copy(padded, key):])
		sum.Add(&sum, term.SetBytes(padded))
	}
	if between := sum.Rsh(&sum, 1).FillBytes(padded); bytes.Compare(between, high) < 0 {
		return between
	}
	return high
}
