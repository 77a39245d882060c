// Replay runs the simulator's seeds so that a failure comes back when its seed is run again. It takes the flags of TestSeeds,
// and -run, which chooses among the simulator's scenes.
//
// A seed fixes the faults and the load, but Go also chooses the order of goroutines, timers, select's cases and
// maps' keys. So this builds the simulator on an edited copy of Go's runtime, in which those choices are fixed.
// Only the simulator is built on that copy.
package main

import (
	"fmt"
	"os"

	"github.com/tallowmere/waybill/test/overlay"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "replay:", err)
		os.Exit(1)
	}
}

func run() error {
	dir, err := os.MkdirTemp("", "waybill-replay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	test, err := overlay.Files{}.ReplayCommand(dir, append([]string{"github.com/tallowmere/waybill/test/sim", "-run=^TestSeeds$"}, os.Args[1:]...)...)
	if err != nil {
		return err
	}
	test.Stdout, test.Stderr = os.Stdout, os.Stderr
	return test.Run()
}
