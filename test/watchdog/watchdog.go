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

// maxMemory ends a loop that allocates, before it takes the machine. A run that repeats collects garbage only as its time moves.
const maxMemory = 12 << 30

// ErrHung says that a process has passed its limit of time.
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
	cause := fmt.Errorf("%w for %v", ErrHung, limit)
	for taken, before := time.Duration(0), time.Duration(0); taken < limit; {
		select {
		case err := <-ended:
			return output.Bytes(), err
		case <-turns.C:
		}
		used, memory, heldBack := look(cmd.Process.Pid)
		if memory > maxMemory {
			cause = fmt.Errorf("took %d GiB of memory", memory>>30)
			break
		}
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
	return fmt.Appendf(nil, "panic: %v\n%s", cause, &output), cause
}

// look returns the CPU and memory that a process has used, and whether a thread of it wants a core, waits for a disk or is stopped.
// On a system with no /proc, nothing is held back.
func look(pid int) (used time.Duration, memory int, heldBack bool) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			used += time.Duration(stat.CPUTime() * float64(time.Second))
			memory = stat.ResidentMemory()
			heldBack = heldBack || stat.State == "R" || stat.State == "D" || stat.State == "T"
		}
	}
	return used, memory, heldBack
}
