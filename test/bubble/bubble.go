//go:build !race

// Package bubble runs tests on simulated time. Use it in place of synctest.Test, which can crash the race detector.
package bubble

import (
	"testing"
	"testing/synctest"
)

// Test is synctest.Test.
func Test(t *testing.T, f func(*testing.T)) { synctest.Test(t, f) }
