// Package watchdog tells a process that hangs from one that a busy machine holds back.
package watchdog

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// ErrHung says that Output has ended the process.
var ErrHung = errors.New("hung")

// Output is cmd.CombinedOutput, but ends a process that has taken longer than limit, with its goroutines' stacks.
// Time in which the process wanted to run and could not does not count.
func Output(cmd *exec.Cmd, limit time.Duration) ([]byte, error) {
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()

	turn := min(limit/10, time.Second)
	turns := time.NewTicker(turn)
	defer turns.Stop()
	for taken, before := time.Duration(0), time.Duration(0); taken < limit; {
		select {
		case err := <-ended:
			return output.Bytes(), err
		case <-turns.C:
		}
		used, heldBack := look(cmd.Process.Pid)
		if heldBack {
			taken += min(max(used-before, 0), turn) // A thread that ends takes its CPU out of the sum.
		} else {
			taken += turn
		}
		before = used
	}
	_ = cmd.Process.Signal(syscall.SIGQUIT) // It fails only if the process has just ended.
	if err := <-ended; err == nil {
		return output.Bytes(), nil
	}
	return fmt.Appendf(nil, "panic: hung for %v\n%s", limit, &output), fmt.Errorf("%w for %v", ErrHung, limit)
}

// look returns the CPU that a process has used, and whether a thread of it wants a core, waits for a disk or is stopped.
// On a system with no /proc, nothing is held back.
func look(pid int) (used time.Duration, heldBack bool) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			used += time.Duration(stat.CPUTime() * float64(time.Second))
			heldBack = heldBack || stat.State == "R" || stat.State == "D" || stat.State == "T"
		}
	}
	return used, heldBack
}
