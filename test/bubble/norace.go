//go:build !race

package bubble

import "testing"

// Raced says whether the race detector is on, under which a test is many times slower.
const Raced = false

// Test is synctest.Test.
func Test(t *testing.T, f func(*testing.T)) { run(t, f) }
