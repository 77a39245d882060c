# 2. Checks that had been left weaker

Found by the review of `checks` before this round.

| What was weak | Now |
|---|---|
| `test/bulk` did not run under the race detector | It does, and that showed a disk's room not coming back after a failed restore |
| Relays had no planted bug | One drops a get's timestamp, and `TestGetsThroughRelaysAreOfTheTimeThatWasAskedFor` catches it |
| Nothing guarded the recall of a follower that a majority needs | `TestFollowerThatAMajorityNeedsIsRecalledAtOnce`, with a planted bug |
| Several changes to tests had no second reader | [They have](test-changes.md#since-the-second-release) |
| Relays never run in the fault suite or the simulator | **Open** |
| Two planted bugs escape every record, and only their own tests catch them | **Open** |
| `TestRestartOfAllNodesLeavesNoTrace` passes by a thin margin on two cores | **Open**; not looked into |

**Cost.** CI takes about four minutes longer.
