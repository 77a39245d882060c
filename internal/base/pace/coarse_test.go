package pace_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestChoresShareTheirInstantsAndKeepTheirRate(t *testing.T) {
	for _, offset := range []time.Duration{0, 40 * time.Millisecond, 210 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			time.Sleep(offset)
			require.Equal(t, 20*time.Millisecond, pace.Coarse(20*time.Millisecond))
			ctx, cancel := context.WithTimeout(t.Context(), 10500*time.Millisecond)
			defer cancel()
			turns := 0
			pace.Every(ctx, time.Second, func() {
				require.Zero(t, time.Now().UnixNano()%int64(pace.Grain))
				turns++
				time.Sleep(3 * time.Millisecond)
			})
			require.Equal(t, 10, turns)
		})
	}
}
