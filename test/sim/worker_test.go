package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/test/bubble"
	"github.com/tallowmere/waybill/test/watchdog"
)

func init() {
	flag.Int64Var(&sampleWrites, "sample", 0, "end each seed and scene after this many writes to the network, to look for data races in less time")
}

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
	worker.Args = append(worker.Args, fmt.Sprint("-sample=", sampleWrites))
	if bubble.Raced {
		limit *= racedSlowdown
	}
	output, err := watchdog.Output(worker, limit)
	if bytes.Contains(output, []byte(sampleEnded)) && !failureLine.Match(output) {
		return nil, errSampled
	}
	return output, err
}
