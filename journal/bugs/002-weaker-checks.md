# 2. Checks that had been left weaker

Found by review.

| What was weak | Now |
|---|---|
| `test/bulk` did not run under the race detector | It does, and that showed a disk's room not coming back after a failed restore |
| Relays had no planted bug | One drops a get's timestamp, and `TestGetsThroughRelaysAreOfTheTimeThatWasAskedFor` catches it |
| Nothing guarded the recall of a follower that a majority needs | `TestFollowerThatAMajorityNeedsIsRecalledAtOnce`, with a planted bug |
| Several changes to tests had no second reader | [They have](test-changes.md#since-the-second-release) |
| Relays never ran in the fault suite or the simulator | Half the clients use them with `--harsh`, and in the harsh seeds. They are forced, so the choice to use them still has only its own test |
| Two planted bugs escaped every record | Each has a scene in the simulator whose record shows it: see below |
| `TestRestartOfAllNodesLeavesNoTrace` passed by a thin margin on two cores | Traced, and left as it is: see below |

## Why the two bugs escaped

| Bug | Needs |
|---|---|
| A scan passes below a second part | The first part's resolution must come after the second's prepare. So their anchors must be on different nodes, the first with a clock ahead and a slow way to the part |
| A summary lacks the early votes | A holder must step down within the 100 ms for which it keeps such a part back. The resolution must then reach neither it nor its successor, whose clock must be behind the anchor's |

Six runs of the second scene each showed its bug at least four times. The random seeds were not tried again, and their workload is unchanged.

## The restart on two cores

The test needs 70% of the old prompt calls. Eight runs on two cores gave 85 to 100%, and two on four cores gave 98% or more.

On two cores the clients share the nodes' CPU. While all nodes are away, the 200 handles take 1 to 1.5 cores for their waiting calls and their searches for holders, about twice what they take when served.
So the nodes served again 2.5 to 5.5 s after their start, in the six runs that timed that, where they took 3 s on cores of their own. That leaves a backlog of up to 9 s at 60% load, which is often still there when the test judges.
Every eighth turn then goes to the oldest call, so about seven in eight of the new ones are prompt. That is the 85%, and it is [as designed](../../internal/base/admission/README.md#calls-without-credit). Hardly any are timely meanwhile.

It falls below that only if the cluster cannot carry its usual load, as when the machine grows busier. Nothing was changed. One thing has become easier, though: the 5 s count from when all nodes are ready,
and since [bug 6](006-false-health.md) that waits until they have caught up. On two cores that was up to 3.4 s after they served.

**Cost.** CI takes about five minutes longer.
