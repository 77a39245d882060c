# 1111. A move to a store without leave stopped a range, and nobody was named

**How it showed.** Simulator seed 2111094, one of 600 new ones, ended with two ranges stuck between the steps of a change of voters. `status` named no awaited node, and `node abandon` was refused. No write was seen to be lost.

**Cause.** The incoming voter had stopped cleanly, with a [promise](../decisions/second-crash.md) to two of the range's voters. One of them lost its disk before it could give leave. A promise binds only a voter, so the store caught up as a learner,
and was shunned from the first step on. The new half then had no majority. The holder kept its place, and a shunned store was only looked for in ranges without a holder.

**Fix.** A holder takes the first step only if both halves have a majority that it may work with. It waits 500 ms for that, and then refuses the move. It also names the absent stores if it has no majority that it may work with. That changes no rule of voting or serving.

**Left.** The wait remains if the peer crashes during the change, before it has given leave. That is of a kind with the known issue of a crash during a change of voters.

**Tests.** `TestHolderThatMayNotWorkWithItsNewVoterNamesTheAbsentStore`. `TestMoveToAStoreWithoutLeaveStopsNoRange`.
