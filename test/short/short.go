// Package short keeps slow tests out of `go test -short`.
package short

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

const reason = "-short leaves out tests that build programs or run whole clusters"

// Skip skips the test under -short.
func Skip(t testing.TB) {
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

// Main is the TestMain of a package with tests that take over a second, which -short leaves out.
func Main(m *testing.M, slow ...string) {
	flag.Parse()
	if skip := flag.Lookup("test.skip").Value; testing.Short() && skip.String() == "" {
		_ = skip.Set("^(" + strings.Join(slow, "|") + ")$") // Any string is taken.
	}
	m.Run()
}
