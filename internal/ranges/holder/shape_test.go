package holder

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// scenario is a shaper on the first store, whose changes apply at once.
type scenario struct {
	shaper
	t      *testing.T
	silent wire.StoreID
}

func newScenario(t *testing.T, state *command.State) *scenario {
	s := &scenario{t: t}
	s.shaper = newShaper(1, func(store wire.StoreID) bool { return store != s.silent }, 0)
	s.state = state
	s.caughtUp(2, 3)
	return s
}

// caughtUp says which followers are live, and have applied the present descriptor.
func (s *scenario) caughtUp(stores ...wire.StoreID) {
	s.followers = Followers{Live: stores, Ready: stores, Generation: s.state.Range.Generation}
}

func (s *scenario) expect(want string, c *Call) {
	s.t.Helper()
	m := s.decide(c)
	c.begun = c.begun || m.begins
	require.Equal(s.t, want, s.apply(m))
}

func (s *scenario) expectTick(want string) {
	s.t.Helper()
	require.Equal(s.t, want, s.apply(s.finishReplicaChange()))
}

func (s *scenario) apply(m move) string {
	switch {
	case m.change != nil:
		s.state = m.change.State
		return show(s.state)
	case m.handOff != 0:
		return fmt.Sprint("hand off to ", m.handOff)
	case m.verdict.response.GetError() != nil:
		return "refuse"
	case m.describe || m.verdict.response != nil:
		return "done"
	case m.confirm:
		return "done, through the log"
	case m.verdict.wait.Pending():
		return "wait"
	}
	return "nothing"
}

func show(s *command.State) string {
	words := []string{string(s.Range.Start) + "-" + string(s.Range.End)}
	for _, r := range s.Range.Replicas {
		words = append(words, strings.TrimSuffix(fmt.Sprintf("%d:%s", r.Store, strings.ToLower(r.Role.String())), ":voter"))
	}
	switch {
	case s.FrozenFor != 0:
		words = append(words, "frozen")
	case s.Merge.GetAborted():
		words = append(words, "gave up")
	case s.Merge != nil:
		words = append(words, "merging")
	}
	return strings.Join(words, " ")
}

func replace(add, remove wire.StoreID) *Call {
	return &Call{Request: &wire.Request{ChangeReplicas: &wire.ChangeReplicas{Add: add, Remove: remove, Generation: 1}}}
}

func moveTo(store wire.StoreID) *Call {
	return &Call{Request: &wire.Request{TransferLease: &wire.TransferLease{Store: store}}}
}

func TestReplicaIsReplacedThroughALearnerAndAJointConfiguration(t *testing.T) {
	s, c := newScenario(t, rangeOf(7, "uc", "up")), replace(4, 3)
	s.expect("refuse", replace(4, 1))
	s.expect("uc-up 1 2 3 4:learner", c)
	s.caughtUp(2, 3)
	s.expect("wait", c)
	s.expect("refuse", replace(5, 2)) // It was planned for the old descriptor.
	s.caughtUp(2, 3, 4)
	s.expect("uc-up 1 2 3:outgoing 4:incoming", c)
	s.expect("uc-up 1 2 3:learner 4", c)
	s.expect("wait", c) // A voter that still believes in the joint configuration would need the learner.
	s.caughtUp(2, 4)
	s.expect("uc-up 1 2 4", c)
	s.expect("done", c)
}

func TestVoterThatStaysBehindKeepsALearnerOnlyForAWhile(t *testing.T) {
	s := newScenario(t, rangeOf(7, "uc", "up"))
	s.expect("uc-up 1 2 3 4:learner", replace(4, 3))
	s.now = learnerPatience
	s.caughtUp(2, 3)
	s.followers.Ready = []wire.StoreID{2}
	s.expectTick("wait")
	s.now += laggardPatience - 1
	s.expectTick("wait")
	s.now++
	s.followers.Ready = nil
	s.expectTick("wait") // A majority must know.
	s.followers.Ready = []wire.StoreID{2}
	s.expectTick("uc-up 1 2 3")
}

func TestChangeThatNobodyAsksForIsFinishedOrUndone(t *testing.T) {
	s := newScenario(t, rangeOf(7, "uc", "up"))
	s.expect("uc-up 1 2 3 4:learner", replace(4, 3))
	s.caughtUp(2, 3, 4)
	s.expectTick("nothing")
	s.now = learnerPatience
	s.expectTick("uc-up 1 2 3")

	joint := rangeOf(7, "uc", "up")
	joint.Range.Replicas[0].Role = wire.Replica_OUTGOING
	s = newScenario(t, joint)
	s.caughtUp()
	s.expectTick("wait")
	s.caughtUp(3)
	s.expectTick("hand off to 3")
}

// L7.
func TestLeaseGoesOnlyToAVoterThatIsReady(t *testing.T) {
	s := newScenario(t, rangeOf(7, "uc", "up"))
	s.expect("done", moveTo(1))
	s.expect("refuse", moveTo(4))
	s.expect("hand off to 2", moveTo(2))
	s.silent = 2
	s.expect("wait", moveTo(2))
	s.followers.Ready = nil
	s.expect("wait", moveTo(3))
	s.caughtUp(2)
	s.expect("refuse", moveTo(3))

	s.silent = 0
	s.expect("uc-up 1 2 3 4:learner", replace(4, 3))
	s.caughtUp(2, 4)
	s.expect("wait", moveTo(2)) // The repair goes first.
	s.now = repairPatience
	s.expect("refuse", moveTo(2))
}

func TestSplitWaitsForOtherChangesAndIsRefusedAfterAMerge(t *testing.T) {
	at := func(key string, generation uint64) *Call {
		return &Call{Request: &wire.Request{Key: []byte(key), Split: &wire.Split{Range: keys.FirstFreeRangeID, Generation: generation}}}
	}
	s := newScenario(t, rangeOf(7, "uc", "up"))
	s.expect("done", at("uc", 1))
	s.expect("uc-um 1 2 3", at("um", 1))
	s.state.Merged = 2
	s.expect("refuse", at("uk", 1))
	s.state.Merge = &command.Merge{}
	s.expect("wait", at("uk", 2))
}

// L8.
func TestMergeFreezesTheRightRangeAndTakesOverItsReads(t *testing.T) {
	planned := rangeOf(8, "up", "uz").Range
	step := func(step wire.MergeStep_Step) *Call {
		return &Call{Request: &wire.Request{MergeStep: &wire.MergeStep{Step: step, Right: planned, LeftGeneration: 2}}}
	}
	freeze := func() (left, right *scenario, begin *Call) {
		left, right, begin = newScenario(t, rangeOf(7, "uc", "up")), newScenario(t, rangeOf(8, "up", "uz")), step(wire.MergeStep_BEGIN)
		left.expect("uc-up 1 2 3 merging", begin)
		right.expect("up-uz 1 2 3 frozen", step(wire.MergeStep_FREEZE))
		right.expect("wait", step(wire.MergeStep_FREEZE))
		right.caughtUp(2, 3)
		return left, right, begin
	}

	left, right, begin := freeze()
	right.highWater = uint64(time.Hour)
	frozen, finish := right.decide(step(wire.MergeStep_FREEZE)).verdict.response, step(wire.MergeStep_FINISH)
	finish.Request.MergeStep.State, finish.Request.MergeStep.Summary = frozen.Block, frozen.Timestamp
	left.expect("wait", finish)
	left.caughtUp(2, 3)
	require.Equal(t, right.highWater, left.decide(finish).change.Timestamp)
	left.expect("uc-uz 1 2 3", finish)
	left.expect("done", step(wire.MergeStep_ABORT))
	left.expect("done", begin)

	left, right, begin = freeze()
	left.silent = 3
	left.expect("refuse", finish)
	left.expect("uc-up 1 2 3 gave up", step(wire.MergeStep_ABORT))
	left.silent = 0
	left.caughtUp(2, 3)
	left.expect("done", finish)
	right.expect("up-uz 1 2 3", step(wire.MergeStep_THAW))
	right.expect("done, through the log", step(wire.MergeStep_THAW))
	right.expect("refuse", step(wire.MergeStep_FREEZE))
	left.expect("uc-up 1 2 3", step(wire.MergeStep_END))
	left.expect("refuse", begin)
}
