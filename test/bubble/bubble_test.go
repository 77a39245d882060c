package bubble_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// Under synctest.Test itself, this crashes the race detector.
func TestTimersThatAreDueAtOnceFireOnManyGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	bubble.Test(t, func(*testing.T) {
		var callers sync.WaitGroup
		for range 16 {
			callers.Go(func() {
				for range 3000 {
					<-time.NewTimer(0).C
				}
			})
		}
		callers.Wait()
	})
	require.Equal(t, 8, runtime.GOMAXPROCS(0), "tests with no bubble keep their threads")
}
