package simulate

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallowmere/waybill/test/bubble"
)

var patience = flag.Duration("standstill", 15*time.Second, "how long a simulated test may be idle while its time stands still")

// watch ends a test whose simulated time stands still. It goes by the CPU that the process has used and by its own
// turns, so that a starved or paused machine does not look the same.
func watch(beats *atomic.Int64) {
	const turn, idleCPU = 250 * time.Millisecond, 20 * time.Millisecond
	busyCPU := 8 * *patience
	if bubble.Raced {
		busyCPU *= 5
	}
	var beat int64
	allowed := *patience
	var idle, cpuAtBeat, cpuAtWork time.Duration
	for parent := os.Getppid(); os.Getppid() == parent; time.Sleep(turn) {
		used := usedCPU()
		idle += turn
		if used-cpuAtWork > idleCPU {
			idle, cpuAtWork = 0, used
		}
		if now := beats.Load(); now != beat {
			beat, cpuAtBeat, idle, allowed = now, used, 0, *patience
		}
		if idle < allowed && used-cpuAtBeat < busyCPU {
			continue
		}
		blockers := findBlockers()
		if bytes.Contains(blockers, []byte("os.(*Process).Wait")) {
			idle, cpuAtBeat = 0, used // Another process is at work.
			continue
		}
		if bytes.Contains(blockers, []byte("[syscall")) && allowed == *patience {
			allowed *= 8 // A busy disk may yet answer.
			continue
		}
		fmt.Printf("%s\n%s", blockers, standstill)
		break
	}
	os.Exit(1)
}

const standstill = `simulated time stands still, since the goroutines above do not wait for it.
Use socket.Dial and socket.Listen in place of package net's, and let a loop that polls sleep.
If the test needs real sockets, name it in the package's TestMain.
`

// findBlockers returns the stacks of the bubble's goroutines that keep its time from moving.
func findBlockers() (blockers []byte) {
	var stacks bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	for stack := range bytes.SplitAfterSeq(stacks.Bytes(), []byte("\n\n")) {
		state, _, _ := bytes.Cut(stack, []byte("\n"))
		if bytes.Contains(state, []byte("synctest bubble")) && !bytes.Contains(state, []byte("(durable)")) {
			blockers = append(blockers, stack...)
		}
	}
	return blockers
}

func usedCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
