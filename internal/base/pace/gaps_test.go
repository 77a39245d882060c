package pace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shareInGaps runs a queue for ten minutes, and returns the share of them that it spent in gaps.
// quiet gives how long before a gap's end its last item came.
func shareInGaps(quiet func() time.Duration) float64 {
	const gap, total = 2 * time.Millisecond, 10 * time.Minute
	var g Gaps
	var spent time.Duration
	for now := time.Duration(0); now < total; now += gap {
		if g.Worthwhile(now) {
			g.Left(now, now+gap-quiet(), now+gap)
			spent += gap
		}
	}
	return float64(spent) / float64(total)
}

func TestIndependentArrivalsKeepTheirGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const perSecond = 3000
	require.Greater(t, shareInGaps(func() time.Duration { return time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)) }), 0.99)
}

func TestCallersThatWaitForAnswersSoonLoseNothing(t *testing.T) {
	require.Less(t, shareInGaps(func() time.Duration { return 1700 * time.Microsecond }), 0.001)
}
