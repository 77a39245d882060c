package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestEachCallerWaitsForItsAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := hinderedLedger(t, func(context.Context) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		})
		calm := l.RunCallers(t.Context(), 16, time.Second).Calm
		require.EqualValues(t, 16*100, calm.Requests)
		require.InEpsilon(t, 10*time.Millisecond, calm.Read(99), 0.02)
	})
}
