//go:build !race

// Package bubble runs tests on simulated time. Use it in place of synctest.Test, which can crash the race detector.
package bubble

import (
	"testing"
	"testing/synctest"
)

// Raced says whether the race detector is on, under which a test is many times slower.
const Raced = false

// Test is synctest.Test.
func Test(t *testing.T, f func(*testing.T)) { synctest.Test(t, f) }
