package ledger

import (
	"math"
	"math/bits"
)

// zipf draws ranks in [0, n) with weights 1/(rank+1)^theta. The standard library's generator needs
// an exponent above one, so this inverts the distribution itself: exactly for the first ranks, and
// through the integral of the weights for the rest.
type zipf struct {
	n     uint32
	theta float64
	head  [zipfHead]float64 // cumulative weights
	edge  float64           // integral up to the end of the head
	total float64
}

const zipfHead = 8

func newZipf(n uint32, theta float64) *zipf {
	z := &zipf{n: n, theta: theta}
	for rank := range uint32(zipfHead) {
		if rank < n {
			z.total += math.Pow(float64(rank+1), -theta)
		}
		z.head[rank] = z.total
	}
	z.edge = z.integral(zipfHead)
	z.total += max(0, z.integral(n)-z.edge)
	return z
}

// integral is, but for a constant, the weight of the first count ranks.
func (z *zipf) integral(count uint32) float64 {
	return math.Pow(float64(count)+0.5, 1-z.theta) / (1 - z.theta)
}

// rank maps a uniform number in [0, 1) to a rank.
func (z *zipf) rank(uniform float64) uint32 {
	weight := uniform * z.total
	for rank, cumulative := range &z.head {
		if weight < cumulative {
			return uint32(rank)
		}
	}
	count := math.Exp(math.Log((weight-z.head[zipfHead-1]+z.edge)*(1-z.theta))/(1-z.theta)) - 0.5
	return min(uint32(count), z.n-1)
}

// scramble maps [0, n) onto itself, differently for each key. A hash modulo n would never touch a
// third of the shipments, and so flatter every cache.
func scramble(x, n uint32, key uint64) uint32 {
	width := bits.Len32(n)
	mask := uint64(1)<<width - 1
	// Each step permutes the numbers of this width. Repeating until back below n permutes [0, n).
	for y := uint64(x); ; {
		for round := range 3 {
			y = (y + key>>(16*round)) * golden & mask
			y ^= y >> (width/2 + 1)
		}
		if y < uint64(n) {
			return uint32(y)
		}
	}
}
