package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/test/bubble"
)

// I9
func TestSlowClockNeverMakesAStartSeemEarlier(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		started := time.Now()
		time.Sleep(time.Second)
		at, err := latestTimeOf(started, func() (hlc.Timestamp, error) {
			defer time.Sleep(3 * time.Second)
			return hlc.Timestamp(time.Now().UnixNano()), nil
		})
		require.NoError(t, err)
		require.EqualValues(t, started.UnixNano(), at)
	})
}
