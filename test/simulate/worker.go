package simulate

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/test/bubble"
	"github.com/tallowmere/waybill/test/sim"
)

const (
	latency = 500 * time.Microsecond
	// simulatedLimit is for one test what go test's default is for a package.
	simulatedLimit = 10 * time.Minute
)

// runInBubble never returns. It wraps all of m.Run, since the T that a bubble gives can have no subtests.
func runInBubble(m *testing.M) {
	var beats atomic.Int64
	go watch(&beats)
	today := time.Now()
	bubble.Test(new(testing.T), func(*testing.T) {
		time.Sleep(time.Until(today)) // A bubble begins in 2000, before the times in stored fixtures.
		socket.Simulated = sim.NewLoopback(1, latency)
		http.DefaultTransport.(*http.Transport).DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return socket.Dial(ctx, address)
		}
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				beats.Add(1)
			}
		}()
		os.Exit(m.Run())
	})
}

// watch ends a test whose simulated time stands still. It goes by the CPU that the process has used and by its own
// turns, so that a starved or paused machine does not look the same.
func watch(beats *atomic.Int64) {
	const idleTurns, idleCPU = 30, 20 * time.Millisecond
	busyCPU := time.Minute
	if bubble.Raced {
		busyCPU *= 10
	}
	beat, beatCPU, lastCPU, idle := beats.Load(), usedCPU(), usedCPU(), 0
	for ; ; time.Sleep(500 * time.Millisecond) {
		used := usedCPU()
		if idle++; used-lastCPU > idleCPU {
			idle, lastCPU = 0, used
		}
		if now := beats.Load(); now != beat {
			beat, beatCPU, idle = now, used, 0
		}
		if idle < idleTurns && used-beatCPU < busyCPU {
			continue
		}
		var stacks bytes.Buffer
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
		if blockers := blockersIn(stacks.Bytes()); !outsideWork.Match(blockers) {
			fmt.Printf("%s\n%s", blockers, standstill)
			os.Exit(1)
		}
		idle, beatCPU = 0, used
	}
}

// outsideWork finds a wait that will end by itself: for another process, or for a real disk.
var outsideWork = regexp.MustCompile(`\[syscall`)

const standstill = `simulated time stands still, since the goroutines above do not wait for it.
Use socket.Dial and socket.Listen in place of package net's, and let a loop that polls sleep.
If the test needs real sockets, name it in the package's TestMain.
`

// blockersIn returns the stacks of the bubble's goroutines that keep its time from moving.
func blockersIn(stacks []byte) (blockers []byte) {
	for stack := range bytes.SplitAfterSeq(stacks, []byte("\n\n")) {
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
