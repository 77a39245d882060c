package pace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const gap = 2 * time.Millisecond

// shareInGaps runs a queue for ten minutes, and returns the share of them that it spent in gaps.
// arrivals gives how long before a gap's end its last call came, and how many were under way.
func shareInGaps(arrivals func() (time.Duration, int)) float64 {
	const total = 10 * time.Minute
	var g Gaps
	var spent time.Duration
	for now := time.Duration(0); now < total; now += gap {
		if g.Worthwhile(now) {
			quiet, calls := arrivals()
			g.Left(now, now+gap-quiet, now+gap, calls)
			spent += gap
		}
	}
	return float64(spent) / float64(total)
}

func TestIndependentArrivalsKeepTheirGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const perSecond = 3000
	next := func() time.Duration { return time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)) }
	require.Greater(t, shareInGaps(func() (quiet time.Duration, calls int) {
		quiet = next()
		for before := quiet; before < gap; before += next() {
			calls++
		}
		return quiet, calls
	}), 0.99)
}

func TestCallersThatWaitForAnswersSoonLoseNothing(t *testing.T) {
	calls := 0
	require.Less(t, shareInGaps(func() (time.Duration, int) { calls++; return 1700 * time.Microsecond, calls }), 0.001)
	require.Less(t, shareInGaps(func() (time.Duration, int) { return 300 * time.Microsecond, 4 }), 0.002, "with slow answers")
}

func TestCallersShowInTheirNumberThoughSomeAreOftenBetweenCalls(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	require.Less(t, shareInGaps(func() (time.Duration, int) { return 300 * time.Microsecond, 16 - max(random.IntN(10)-5, 0) }), 0.005)
}
