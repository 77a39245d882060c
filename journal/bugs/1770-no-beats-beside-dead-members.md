# 1770. A sound node sent no beats if half of the members had long been dead

**Found by** a tester of the fix of bug 1372, by reading.

**How it showed.** With dead nodes whose replicas were replaced, but which were not decommissioned, a node took itself for cut off. Calls that queued or were slow to send were given up.

**Cause.** It went only by the share of the members that it heard.

**Fix.** Such a node keeps making a trial read of the cluster's own tables, and is not cut off while that succeeds.

**Test.** `TestNodeThatServesBeatsThoughHalfOfTheMembersAreDead`.

**Cost.** Some reads a second, only in that state. The first beat after a quiet spell is still left out.
