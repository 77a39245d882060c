package retry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestPatienceHasACapThatPartsCanOnlyLower(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		work := retry.LongWork(t.Context())
		time.Sleep(28 * 24 * time.Hour)
		require.Equal(t, 15*time.Minute, retry.PatienceOf(work))
		require.Equal(t, time.Second, retry.PatienceOf(retry.WithPatience(work, time.Second)))
		require.Zero(t, retry.PatienceOf(retry.WithPatience(retry.Optional(work), time.Hour)))
	})
}
