// Package bubble runs tests on simulated time. Use it in place of synctest.Test, which can crash the race detector.
package bubble

import (
	"testing"
	"testing/synctest"
)

// run is synctest.Test, but a test that has failed ends only when its goroutines are at rest.
// Its clean-up wakes them, and one that reported an error after the end would panic, which loses the test's output.
func run(t *testing.T, f func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() {
			if t.Failed() {
				synctest.Wait()
			}
		})
		f(t)
	})
}
