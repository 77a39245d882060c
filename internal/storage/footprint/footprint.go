// Package footprint tells from samples how much disk some rows will take at least, once a store has them.
// Their size as written says little: the engine compresses values, and leaves out what a key shares with the one before.
package footprint

import (
	"math"

	"github.com/klauspost/compress/s2"
)

const (
	// Samples is how many are worth taking.
	Samples = 32
	// blockBytes is that of the engine's largest blocks, which compress best.
	blockBytes = 32 << 10
	// doubt is how many standard errors an estimate is lowered by.
	doubt = 3
)

// Meter measures rows that come in key order. It leaves out their timestamps, lengths and indexes. The zero Meter is ready.
type Meter struct {
	lastKey, values []byte
	bytes           int
}

// Add counts a row.
func (m *Meter) Add(key, value []byte) {
	shared := 0
	for shared < min(len(key), len(m.lastKey)) && key[shared] == m.lastKey[shared] {
		shared++
	}
	m.bytes += len(key) - shared
	m.lastKey, m.values = append(m.lastKey[:0], key...), append(m.values, value...)
	if len(m.values) >= blockBytes {
		m.endBlock()
	}
}

func (m *Meter) endBlock() {
	m.bytes += min(len(s2.Encode(nil, m.values)), len(m.values))
	m.values = m.values[:0]
}

// Share returns what the rows take, as a share of some weight. It is at most 1.
func (m *Meter) Share(weight uint64) float64 {
	m.endBlock()
	return min(float64(m.bytes)/float64(max(weight, 1)), 1)
}

// AtLeast returns what rows of some weight plainly take. shares are those of samples that were picked in proportion to their weight.
func AtLeast(weight uint64, shares []float64) uint64 {
	var mean, squares float64
	n := float64(len(shares))
	for _, share := range shares {
		mean += share / n
	}
	for _, share := range shares {
		squares += (share - mean) * (share - mean)
	}
	return uint64(float64(weight) * max(mean-doubt*math.Sqrt(squares)/max(n-1, 1), 0))
}

// Picks returns which of some parts to sample, given their weights. A heavy one comes up more than once.
func Picks(weights []uint64) (picks []int) {
	var total, passed uint64
	for _, weight := range weights {
		total += weight
	}
	for i, weight := range weights {
		for passed += weight; len(picks) < Samples && float64(passed) > (float64(len(picks))+0.5)*float64(total)/Samples; {
			picks = append(picks, i)
		}
	}
	return picks
}
