package slips

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// These scenes follow the runbook's "Lost majority".

const whole, partial = "--whole", "--keep-partial --allow-repeats"

var (
	choices   = []string{whole, partial}
	wholeTime = regexp.MustCompile(`(?:revert all keys to|whole as of) (\d+)`)
)

func (r *run) survey(nodes ...*dev.Node) (files []string) {
	for _, n := range nodes {
		file, err := os.CreateTemp(r.dir, "*.survey")
		require.NoError(r.t, err)
		cmd := r.command("recover", "survey", "--store", n.Store)
		cmd.Stdout = file
		require.NoError(r.t, cmd.Run())
		require.NoError(r.t, file.Close())
		files = append(files, file.Name())
	}
	return files
}

func applyArgs(n *dev.Node, surveys []string, lost []*dev.Node, choice string) []string {
	args := slices.Concat([]string{"recover", "apply", "--yes", "--lost-are-off", "--store", n.Store}, strings.Fields(choice), surveys)
	for _, gone := range lost {
		args = append(args, fmt.Sprint("--lost=", gone.ID))
	}
	return args
}

// apply gives nodes the right plan, and notes what that names as given up.
func (r *run) apply(surveys []string, nodes ...*dev.Node) {
	for _, n := range nodes {
		printed, ok := r.try(applyArgs(n, surveys, r.lost, r.choice)...)
		require.True(r.t, ok)
		r.beforePlan, r.whole, r.renamed = len(r.acknowledged()), 0, strings.Contains(printed, "the survivors become cluster")
		if named := wholeTime.FindStringSubmatch(printed); named != nil {
			at, err := strconv.ParseUint(named[1], 10, 64)
			require.NoError(r.t, err)
			r.whole = waybill.Timestamp(at)
		}
	}
}

// loseTwo stops all nodes, and returns the survivors' surveys.
func (r *run) loseTwo() []string {
	r.stop(r.lost...)
	r.pauseUpTo(time.Second)
	r.stop(r.survivors...)
	return r.survey(r.survivors...)
}

// recoverRightly does as the runbook says, and as every refusal does.
func (r *run) recoverRightly() {
	r.apply(r.loseTwo(), r.survivors...)
	r.startSurvivors()
}

func (r *run) startSurvivors() {
	r.start(r.survivors...)
	r.await("count")
	if r.renamed {
		r.end()
		r.connect()
		r.begin(r.t, r.db)
		r.renamed = false
	}
	r.awaitWrites()
}

// startWithAnother gives the first survivor a plan of its own, and mends that once it is refused.
func (r *run) startWithAnother(right, wrong []string) {
	if _, ok := r.try(wrong...); ok {
		r.apply(right, r.survivors[1:]...)
		r.start(r.survivors...)
		r.awaitStatus(r.survivors[1], "has another plan")
	}
	r.recoverRightly()
}

func applyForgotten(r *run) {
	r.apply(r.loseTwo(), r.survivors[1:]...)
	r.start(r.survivors...)
	r.until("the node without the plan exits", func() bool { return r.survivors[0].Crashed() != nil })
	require.ErrorContains(r.t, r.survivors[0].Crashed(), "has not been given that plan")
	r.recoverRightly()
}

func surveyOutdated(r *run) {
	r.stop(r.survivors[1])
	early := r.survey(r.survivors[1])[0]
	r.start(r.survivors[1])
	r.await("status")
	for _, prefix := range prefixes {
		r.try("range", "transfer-lease", string(prefix), fmt.Sprint("--to=", r.survivors[1].ID))
	}
	surveys := r.loseTwo()
	mixed := slices.Replace(slices.Clone(surveys), 1, 2, early)
	r.refused(applyArgs(r.survivors[1], mixed, r.lost, r.choice)...)
	r.startWithAnother(surveys, applyArgs(r.survivors[0], mixed, r.lost, r.choice))
}

func choicesDiffer(r *run) {
	surveys := r.loseTwo()
	r.startWithAnother(surveys, applyArgs(r.survivors[0], surveys, r.lost, choices[1-slices.Index(choices, r.choice)]))
}

// The first survivor takes all others for lost. It starts last, and so can see them.
func lostListsDiffer(r *run) {
	surveys, first, others := r.loseTwo(), r.survivors[0], r.survivors[1:]
	if _, ok := r.try(applyArgs(first, surveys[:1], slices.Concat(r.lost, others), r.choice)...); ok {
		r.apply(surveys, others...)
		r.start(others...)
		r.awaitStatus(others[0], fmt.Sprint("waits for node ", first.ID))
		r.start(first)
		r.awaitStatus(first, "named in --lost")
	}
	r.recoverRightly()
}

func recoveryRepeated(r *run) {
	surveys := r.loseTwo()
	r.apply(surveys, slices.Concat(r.survivors, r.survivors)...)
	r.startSurvivors()
	fresh := r.loseTwo()
	for _, n := range r.survivors {
		r.refused(applyArgs(n, surveys, r.lost, r.choice)...)
		r.try(applyArgs(n, fresh, r.lost, whole)...) // Whatever that names, it may give up nothing.
	}
	r.startSurvivors()
}

func applyInterrupted(r *run) {
	surveys := r.loseTwo()
	for _, n := range r.survivors {
		cmd := r.command(applyArgs(n, surveys, r.lost, r.choice)...)
		require.NoError(r.t, cmd.Start())
		r.pauseUpTo(200 * time.Millisecond)
		_ = cmd.Process.Kill() // It may have ended.
		_ = cmd.Wait()
	}
	r.recoverRightly()
}

func startInterrupted(r *run) {
	r.apply(r.loseTwo(), r.survivors...)
	for _, limit := range []time.Duration{300 * time.Millisecond, time.Second, 5 * time.Second} {
		r.start(r.survivors...)
		r.pauseUpTo(limit)
		r.stop(r.survivors...)
	}
	r.startSurvivors()
}

func applyOnALostStore(r *run) {
	r.refused(applyArgs(r.lost[0], r.loseTwo(), r.lost, r.choice)...)
	r.recoverRightly()
}

func lostNodeStillRuns(r *run) {
	r.stop(slices.Concat(r.lost[1:], r.survivors)...)
	r.refused(applyArgs(r.survivors[0], r.survey(r.survivors...), r.lost, r.choice)...)
	r.recoverRightly()
}

func lostNodeReturnsEarly(r *run) {
	r.apply(r.loseTwo(), r.survivors...)
	r.start(r.lost[0])
	r.awaitStatus(r.lost[0], "does not answer")
	r.start(r.survivors...)
	r.awaitStatus(r.survivors[0], "named in --lost")
	r.lost, r.survivors = r.lost[1:], append(r.survivors, r.lost[0])
	r.recoverRightly()
}

// The lost nodes get as long as an election could take.
func lostNodesReturnAlone(r *run) {
	r.stop(r.survivors...)
	r.recoverRightly()
	r.stop(r.survivors...)
	r.start(r.lost...)
	time.Sleep(8 * time.Second)
	r.start(r.survivors...)
	if len(r.survivors) <= len(r.lost) {
		for _, n := range r.lost {
			r.until("a lost node has yielded to the survivors", func() bool { return n.Crashed() != nil })
			require.ErrorContains(r.t, n.Crashed(), "goes on as cluster")
			require.NoError(r.t, os.RemoveAll(n.Store))
		}
		r.start(r.lost...)
	}
	r.await("status")
}

// Without the operator's word, only most of the members may go on.
func wordForgotten(r *run) {
	args := slices.DeleteFunc(applyArgs(r.survivors[0], r.loseTwo(), r.lost, r.choice), func(arg string) bool { return arg == "--lost-are-off" })
	printed, _ := r.try(args...)
	require.Equal(r.t, len(r.survivors) <= len(r.lost), strings.Contains(printed, "add --lost-are-off"), printed)
	r.recoverRightly()
}
