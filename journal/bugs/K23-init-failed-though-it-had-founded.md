# K23. `Init` could report a plain failure though it had founded the cluster

**Found by** reading, when [571](571-unanswered-init-says-nothing-happened.md) was fixed.

**How it showed.** `Init` waits for listed nodes by calling again and again. If the last of them came just as time ran out, the call that was cut short founded the cluster, and the error was still that a node did not answer.

**Cause.** Every call of the wait could found, and every wait ends by cutting one short. So calling those ends unknown had turned true refusals into doubt.

**Fix.** Once a node has said what it waits for, `Init` asks with dry runs, and sends a real call only after one has passed. If a real call goes unanswered, any failure is `outcome_unknown`.
That includes the refusal which a later try gets from the very cluster that the call founded.

**Limit.** A node from before protocol 6 takes a dry run for a real call.

**Test.** `TestInitThatHasWaitedFailsPlainlyOnlyIfItFoundedNothing`.
