# 2121. A range that elected late after a crash had lost its seal

**How it showed.** In 4 of 243 crashes beside a long-dead node, with no split, up to 16 ranges waited for that node. [The same test as for splits](2120-seal-lost-in-a-split.md) showed it, with replicas that dropped their seals while they had no leader.

**Cause.** Once the first range has a holder again, its store makes a [seal](../decisions/second-crash.md) with the restarted run. The parties ended the old seal 2 s later, supposing that all ranges had gone over.
But a range needs the old seal to elect the holder that offers the new one. One that had split its vote, waited out a failed handoff or stood in the queue for a turn was left with neither.

**Fix.** A replaced seal ends only once no replica relies on it, or on an earlier one that would end with it. Only the party that stayed up knows that, so the restarted one no longer asks for the end.
No message changes, and no rule of safety: a seal may stand for any time. A restarted node of the last release still asks after 2 s.

A longer time would only have made it rarer. Never ending the old seal would keep a returning node out once that seal's keepers have restarted.

**On real processes,** none of 40 such crashes then left a range waiting. A build that logged the decision showed that in 4 of them a range still relied on the old seal after the 2 s.

**Tests.** `TestRangeThatElectsLateStillHasItsSeal` fails if the seal ends early, and if it never does.
