# 4072. A wait stays at a mute node, and a long-lived client is refused the past (open)

**Found by** an independent tester. These are two bugs.

| | How it showed | Cause | A way to fix it |
|---|---|---|---|
| A wait that stays | A thin client's node could be reached, but could call no other. `get` moved to another node. `wait` and `cursor` stayed until their deadlines | The router hands such a call back after 5 s, and `reader.persist` tries it again | Give up on a call that was handed back |
| A refused time | A client had called `now` 1,100 times, and all nodes were restarted. A read as of a commit's timestamp then failed with `conflict`, for good | A client remembers its last 1,024 times, and only a period for the earlier ones. Any time in that period gets the old run's stamp | Have a time carry its stamp, so that no client need guess |

**Why it is open.** Each fix must be tried with all four clients. Without the period, an old time from `now` would be read in another run unchecked.

**Tests.** `TestNodeThatReachesNoOtherHandsACursorBack` and `TestLongLivedClientReadsThePastAfterARestartOfAllNodes` are expected to fail.
