package sim

import (
	"fmt"
	"os"
	"sync/atomic"
)

// sampleEnded is the last line of a process that has run its sample.
const sampleEnded = "the sample has ended"

var (
	// sampleWrites, unless zero, is after how many writes to the network the process ends. Unlike its CPU, that count is
	// the same on every machine, and a process that hangs never reaches it.
	sampleWrites int64
	written      atomic.Int64
)

func countWrite() {
	if written.Add(1) == sampleWrites {
		fmt.Println(sampleEnded)
		os.Exit(1)
	}
}
