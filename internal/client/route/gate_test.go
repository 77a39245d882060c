package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// settle runs clients that always have more to send, at a node that serves 100 requests a millisecond and
// whose answers take noise longer than they once did. It returns the share of the node that they use, and
// their mean latency.
func settle(clients int, noise time.Duration) (used float64, latency time.Duration) {
	const perRequest, idle, spells = 10 * time.Microsecond, 200 * time.Microsecond, 500
	gates := make([]gate, clients)
	for i := range gates {
		gates[i].init(readSlack, idle)
	}
	for n := range 2 * spells {
		var work time.Duration
		for i := range gates {
			work += time.Duration(gates[i].window.Load()) * perRequest
		}
		took := max(work, idle+noise)
		for i := range gates {
			gates[i].full.Store(true)
			gates[i].note(took)
			gates[i].adjust(uint64(n+1)*uint64(spell), true)
		}
		if n >= spells {
			used, latency = used+float64(work)/float64(took)/spells, latency+took/spells
		}
	}
	return used, latency
}

func TestGatesKeepANodeBusyAndItsQueueShort(t *testing.T) {
	for _, clients := range []int{1, 5} {
		used, latency := settle(clients, 0)
		require.Greater(t, used, 0.95)
		require.Less(t, latency, 2*readSlack)
	}
}

func TestGatesDoNotCloseOnADelayThatIsNotTheirs(t *testing.T) {
	for _, clients := range []int{1, 5} {
		used, latency := settle(clients, 30*time.Millisecond)
		require.Greater(t, used, 0.7)
		require.Less(t, latency, 60*time.Millisecond)
	}
}

func TestClientShedsAfterABurstOrAFaultHasHadItsTime(t *testing.T) {
	ticksToShed := func(o *overload) (ticks int) {
		for ; !o.shedding.Load(); ticks++ {
			o.tick(backlogLevel + 1)
		}
		for range reliefTicks {
			o.tick(0)
		}
		require.False(t, o.shedding.Load())
		return ticks - 1
	}
	o := &overload{sinceFault: faultTicks, sinceShed: relapseTicks}
	require.Equal(t, burstTicks, ticksToShed(o))
	require.Equal(t, againTicks, ticksToShed(o))
	o.faulted.Store(true)
	require.Equal(t, faultTicks, ticksToShed(o))
}
