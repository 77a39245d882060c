package sim

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/test/bubble"
	"github.com/tallowmere/waybill/test/watchdog"
)

var sample = flag.Duration("sample", 0, "run only this much CPU of each seed and scene, to look for data races in a bounded time")

const (
	// hangTime is real time, without the wait for a core. A seed takes a few seconds.
	hangTime = 3 * time.Minute
	// racedSlowdown is about what the race detector costs.
	racedSlowdown = 10
)

// errSampled says that a process was ended by -sample, with nothing wrong so far.
var errSampled = errors.New("ended by -sample")

var failureLine = regexp.MustCompile(`DATA RACE|VIOLATION|Error Trace:`)

// runWorker runs the process of one seed or scene, whose heap may grow by that many percent between collections.
func runWorker(worker *exec.Cmd, growth int, limit time.Duration) ([]byte, error) {
	worker.Env = slices.Concat(os.Environ(), worker.Env, bubble.Env(growth), []string{"GORACE=atexit_sleep_ms=0"})
	if *sample == 0 {
		if bubble.Raced {
			limit *= racedSlowdown
		}
		return watchdog.Output(worker, limit)
	}
	output, err := watchdog.Output(worker, *sample)
	if errors.Is(err, watchdog.ErrHung) && !failureLine.Match(output) {
		return nil, errSampled
	}
	return output, err
}
