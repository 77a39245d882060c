package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/test/bubble"
)

// I9. Bug 2351.
func TestSlowAnswerMovesAVotersStartNeitherWay(t *testing.T) {
	for name, slowly := range map[string]func(read func()){
		"the call waits":   func(read func()) { time.Sleep(3 * time.Second); read() },
		"the answer waits": func(read func()) { read(); time.Sleep(3 * time.Second) },
	} {
		bubble.Test(t, func(t *testing.T) {
			started, ask := time.Now(), slowly
			time.Sleep(time.Second)
			at := latestTimeOf(started, func() (now hlc.Timestamp, _ error) {
				ask(func() { now = hlc.Timestamp(time.Now().UnixNano()) })
				ask = func(read func()) { read() }
				return now, nil
			})
			require.EqualValues(t, started.UnixNano(), at, name)
		})
	}
}
