// Package short keeps the tests that build programs and run them as processes out of `go test -short`.
package short

import (
	"flag"
	"fmt"
	"testing"
)

const reason = "-short leaves out tests that build programs or run clusters of processes"

// Skip skips the test under -short.
func Skip(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip(reason)
	}
}

// SkipsPackage reports whether TestMain should return at once, and if so says why.
func SkipsPackage() bool {
	flag.Parse()
	if testing.Short() {
		fmt.Println(reason)
	}
	return testing.Short()
}
