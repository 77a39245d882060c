package sim

import (
	"math"
	"math/rand/v2"
	"sync"
)

// dice is a stream of random choices that is safe for concurrent use.
type dice struct{ *rand.Rand }

type lockedSource struct {
	mu     sync.Mutex
	source *rand.PCG
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

func newDice(seed uint64) dice {
	return dice{rand.New(&lockedSource{source: rand.NewPCG(seed, 0x9e3779b97f4a7c15)})}
}

// fork returns a stream of its own, so that how much one part draws changes nothing for the others.
func (d dice) fork() dice { return newDice(d.Uint64()) }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

// between draws so that each power of two from least to most is equally likely.
func between[N ~int | ~int64 | ~uint64](d dice, least, most N) N {
	return N(math.Round(float64(least) * math.Pow(float64(most)/float64(least), d.Float64())))
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
