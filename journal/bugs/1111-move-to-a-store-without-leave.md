# 1111. A move to a store without leave stops a range, and nobody was named

**The wait is open.** That it is not told of is fixed.

**How it showed.** Simulator seed 2111094, one of 600 new ones, ended with two ranges stuck between the steps of a change of voters. `status` named no awaited node, and `node abandon` was refused. No write was seen to be lost.

**Cause.** The incoming voter had stopped cleanly, with a [promise](../decisions/second-crash.md) to two of the range's voters. One of them lost its disk before it could give leave. A promise binds only a voter, so the store caught up as a learner,
and was shunned from the first step on. The new half then had no majority. The holder kept its place, and a shunned store was only looked for in ranges without a holder.

**Fix.** A holder also names the absent stores if it has no majority that it may work with. That changes no rule of voting or serving.

**Left.** The holder should refuse the first step while it would have to shun the new voter.

**Tests.** `TestHolderThatMayNotWorkWithItsNewVoterNamesTheAbsentStore`. `TestMoveToAStoreWithoutLeaveStopsNoRange` is expected to fail.
