package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/bubble"
)

func callersWith(rule *api.CallerRule) *Callers {
	c := &NewController(Cost{}).Callers
	c.SetRules([]*api.CallerRule{rule})
	return c
}

func TestBegunWorkShutsItsNameOutOnlyBriefly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := callersWith(&api.CallerRule{Name: "partner", Rate: 10})
		for range 10_000 {
			_, err := c.Turn("partner", Work{Begun: true})
			require.NoError(t, err)
		}
		time.Sleep(longestDebt + time.Second)
		wait, err := c.Turn("partner", Work{})
		require.NoError(t, err)
		require.Zero(t, wait)
	})
}

func TestOnlyPatientCallersWithoutCreditAreRefusedLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := callersWith(&api.CallerRule{Name: "partner", Rate: 10})
		_, err := c.Turn("partner", Work{Rows: 100})
		require.NoError(t, err)
		delay := func(w Work) time.Duration {
			wait, err := c.Turn("partner", w)
			require.ErrorIs(t, err, errOverRate)
			return wait
		}
		require.Zero(t, delay(Work{From: &Sender{}}))
		require.Zero(t, delay(Work{Patience: time.Second}))
		for range mostDelayed + 1 {
			require.Equal(t, refusalDelay, delay(Work{}))
		}
		require.Zero(t, delay(Work{}), "so many are held already")
	})
}

func TestLowPriorityLeavesCoresIdleOnlyBesideAnotherName(t *testing.T) {
	const capacity, step = 10_000, 10 * time.Millisecond
	// served returns the calls a second of a batch job that takes all that it may. Each call takes as much of the cores.
	served := func(ledger int) (batch int) {
		bubble.Test(t, func(*testing.T) {
			c := callersWith(&api.CallerRule{Name: "batch", Priority: api.CallerRule_LOW})
			c.idle = func() float64 { return 1 - float64(ledger+batch)/capacity }
			for range 100 {
				calls := 0
				for range sharePeriod / step {
					if ledger > 0 {
						require.True(t, c.TryGets("ledger", ledger/int(time.Second/step), nil))
					}
					for i := 0; i < (capacity-ledger)/int(time.Second/step) && c.TryGets("batch", 1, nil); i++ {
						calls++
					}
					time.Sleep(step)
				}
				batch = calls * int(time.Second/sharePeriod)
			}
		})
		return batch
	}
	require.Equal(t, capacity, served(0))
	require.InEpsilon(t, (1-keptIdle)*capacity-2000, served(2000), 0.1)
	require.InEpsilon(t, 8000/16, served(8000), 0.2, "it is never starved")
}
