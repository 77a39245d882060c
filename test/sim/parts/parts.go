// Package parts keeps `go test ./...` from running out of time in test/sim on a small machine.
//
// Go gives each package ten minutes, which no package can change, and the simulator's tests need more on two cores.
// There, test/sim runs a quarter of them, and each package below this one another. With four cores, -run or -timeout,
// test/sim runs all, and the others none.
package parts

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const count = 4

var chosen = flag.Int("part", 0, "run only this quarter of the tests, from 1 to 4")

func needed() bool {
	set := func(name string) string { return flag.Lookup(name).Value.String() }
	return runtime.NumCPU() < count && set("test.timeout") == "10m0s" && set("test.run") == "" && set("test.list") == "" && !testing.Short()
}

// Choose narrows test/sim to its part, from its TestMain.
func Choose() error {
	flag.Parse()
	if *chosen == 0 && !needed() {
		return nil
	}
	part := max(*chosen, 1)
	list, err := exec.Command(os.Args[0], "-test.list=^Test").Output()
	if err != nil {
		return err
	}
	var names []string
	for i, name := range strings.Fields(string(list)) {
		if i%count == part-1 {
			names = append(names, name)
		}
	}
	fmt.Printf("part %d of %d; go test ./test/sim/... runs all\n", part, count)
	return flag.Set("test.run", "^("+strings.Join(names, "|")+")$")
}

// Run runs a later part.
func Run(t *testing.T, part int) {
	if !needed() {
		t.Skip("test/sim runs all of its tests")
	}
	sim := filepath.Join("..", "..")
	_, err := os.ReadDir(sim) // Go then knows that a cached result depends on those files.
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), "go", "test", sim, fmt.Sprint("-part=", part)).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
