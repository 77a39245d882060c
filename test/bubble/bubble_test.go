package bubble_test

import (
	"os"
	"os/exec"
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

func TestFailureIsPrintedThoughAGoroutineFailsAfterIt(t *testing.T) {
	const child = "BUBBLE_TEST_FAILS"
	if os.Getenv(child) != "" {
		// These are made outside the bubble, so that the goroutine's delay is in real time.
		woken, late := make(chan struct{}), make(chan struct{})
		go func() {
			<-woken
			time.Sleep(100 * time.Millisecond)
			close(late)
		}()
		bubble.Test(t, func(t *testing.T) {
			go func() {
				<-t.Context().Done()
				close(woken)
				<-late
				t.Error("the second failure")
			}()
			t.Fatal("the first failure")
		})
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), child+"=1")
	output, err := cmd.CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, "(?s)--- FAIL.*the first failure.*the second failure", string(output))
}
