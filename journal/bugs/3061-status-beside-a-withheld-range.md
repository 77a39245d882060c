# 3061. `status` was healthy while a recovered range showed no rows

**How it showed.** A recovered range refuses reads and writes until the indexes over it have ended. That takes seconds, or longer if their entries are out of reach. Neither `status` nor `range list --unavailable` named it.

**Cause.** Both took a range with a holder for one that serves.

**Fix.** The holder's description names the index that it waits for, and both report that.

**Test.** `TestStatusNamesARecoveredRangeThatAwaitsItsIndex`.

That test first cut only the range's holder off from the entries. Any node with a replica of the range may end the index, though, and in one order a new replica did so before `status` had answered. The entries now lose their majority.
