// Replay runs the simulator's seeds so that a failure comes back when its seed is run again. It takes the flags of TestSeeds.
//
// A seed fixes the faults and the load, but Go also chooses the order of goroutines, timers, select's cases and
// maps' keys. So this builds the simulator on an edited copy of Go's runtime, in which those choices are fixed.
// Nothing else is built on that copy.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/tallowmere/waybill/test/overlay"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "replay:", err)
		os.Exit(1)
	}
}

func run() error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	files := overlay.Files{}
	for _, e := range edits {
		if err := files.Replace(filepath.Join(strings.TrimSpace(string(root)), "src", e.file), e.old, e.with); err != nil {
			return fmt.Errorf("the edits are for Go 1.26: %w", err)
		}
	}
	dir, err := os.MkdirTemp("", "waybill-replay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	list, err := files.Write(dir)
	if err != nil {
		return err
	}
	args := []string{"test", "-overlay", list, "-vet=off", "-trimpath", "-tags=invariants,replay", "github.com/tallowmere/waybill/test/sim", "-run=^TestSeeds$"}
	test := exec.Command("go", append(args, os.Args[1:]...)...)
	test.Env = append(os.Environ(), "CGO_ENABLED=0") // With -trimpath, every machine then builds the same program.
	test.Stdout, test.Stderr = os.Stdout, os.Stderr
	return test.Run()
}
