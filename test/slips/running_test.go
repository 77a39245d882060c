package slips

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// These scenes follow "Recover lost ranges while the rest serves". Their clusters have six nodes or seven.

const whileRunning = "recovery while running"

// leaseWait is about how long such a recovery takes.
const leaseWait = 20 * time.Second

func runArgs(lost ...*dev.Node) []string {
	args := slices.Concat([]string{"recover", "run", "--yes"}, strings.Fields(partial))
	for _, gone := range lost {
		args = append(args, fmt.Sprint("--lost=", gone.ID))
	}
	return args
}

// loseTwoOfTheRunning returns once the survivors have missed them.
func (r *run) loseTwoOfTheRunning() {
	r.stop(r.lost...)
	r.await(slices.DeleteFunc(runArgs(r.lost...), func(arg string) bool { return arg == "--yes" })...)
}

// recoverRunning repeats the right command until it succeeds, and notes what that names as given up.
func (r *run) recoverRunning() {
	var printed string
	r.until("the recovery succeeds", func() (ok bool) {
		printed, ok = r.try(runArgs(r.lost...)...)
		return ok
	})
	r.beforePlan, r.whole, r.choice = len(r.acknowledged()), 0, partial
	if named := wholeTime.FindStringSubmatch(printed); named != nil {
		at, err := strconv.ParseUint(named[1], 10, 64)
		require.NoError(r.t, err)
		r.whole = waybill.Timestamp(at)
	}
	r.awaitWrites()
}

// during gives the right command, and does something at some moment of it.
func (r *run) during(slip func()) {
	cmd := r.command(runArgs(r.lost...)...)
	require.NoError(r.t, cmd.Start())
	r.pauseUpTo(leaseWait)
	slip()
	_ = cmd.Process.Kill() // It may have ended.
	_ = cmd.Wait()
}

func runningWithTheWrongNodes(r *run) {
	r.refused(runArgs(r.lost...)...)
	r.loseTwoOfTheRunning()
	r.refused(runArgs(r.lost[0])...)
	r.refused(runArgs(r.lost[0], r.survivors[0])...)
	r.refused(runArgs(r.lost[0], r.lost[1], r.survivors[0])...)
	r.recoverRunning()
}

func runningInterruptedAndRepeated(r *run) {
	r.loseTwoOfTheRunning()
	r.interrupt(runArgs(r.lost...)...)
	r.during(func() {})
	r.recoverRunning()
	whole := r.whole
	require.Equal(r.t, r.must(runArgs(r.lost...)...), r.must(runArgs(r.lost...)...))
	r.recoverRunning()
	require.Equal(r.t, whole, r.whole)
}

func runningWhileSurvivorsRestart(r *run) {
	r.loseTwoOfTheRunning()
	r.during(func() {
		restarted := r.survivors[:1+r.dice.IntN(len(r.survivors))]
		r.stop(restarted...)
		r.start(restarted...)
	})
	r.recoverRunning()
}

// Either it is in time, and the command is refused, or it sets its disk aside.
func runningWhileALostNodeReturns(r *run) {
	r.loseTwoOfTheRunning()
	r.during(func() { r.start(r.lost[0]) })
	time.Sleep(5 * time.Second)
	if printed, _ := r.try(runArgs(r.lost...)...); strings.Contains(printed, "is not lost") {
		r.lost = r.lost[1:]
		r.start(r.lost...)
		return
	}
	r.recoverRunning()
	r.start(r.lost[1])
	r.await("status")
}

// The operator loses patience, and stops the cluster for the other way.
func runningThenStopped(r *run) {
	r.loseTwoOfTheRunning()
	r.during(func() { r.stop(r.survivors...) })
	surveys := r.survey(r.survivors...)
	if printed, _ := r.try(applyArgs(r.survivors[0], surveys, r.lost, r.choice)...); strings.Contains(printed, "was finished at") {
		r.start(r.survivors...)
		r.recoverRunning()
		return
	}
	r.apply(surveys, r.survivors...)
	r.startSurvivors()
}
