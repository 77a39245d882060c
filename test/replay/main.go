// Replay runs tests on simulated time so that a failure comes back when the same command is run again.
//
//	go run ./test/replay [PACKAGE...] [FLAGS FOR go test]
//
// With no package it runs the simulator's seeds, and takes the flags of TestSeeds. Other packages must use test/simulate.
//
// A seed fixes the faults and the load, but Go also chooses the order of goroutines, timers, select's cases and
// maps' keys. So this builds the tests on an edited copy of Go's runtime, in which those choices are fixed.
// Only tests are built on that copy.
package main

import (
	"fmt"
	"os"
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
	dir, err := os.MkdirTemp("", "waybill-replay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	args := os.Args[1:]
	if len(args) == 0 || strings.HasPrefix(args[0], "-") {
		args = append([]string{"github.com/tallowmere/waybill/test/sim", "-run=^TestSeeds$"}, args...)
	}
	test, err := overlay.Files{}.ReplayCommand(dir, args...)
	if err != nil {
		return err
	}
	test.Stdout, test.Stderr = os.Stdout, os.Stderr
	return test.Run()
}
