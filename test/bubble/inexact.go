//go:build !replay

package bubble

import (
	"context"
	"fmt"
)

// Exact says whether this was built by test/replay, so that a bubble with a process to itself does the same in every run.
const Exact = false

// Env is for the environment of such a process, whose heap may grow by that many percent between collections.
func Env(growth int) []string { return []string{fmt.Sprint("GOGC=", growth)} }

// CollectGarbage leaves that to Go.
func CollectGarbage(context.Context) {}
