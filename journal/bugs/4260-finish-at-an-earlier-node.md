# 4260. `upgrade finish` succeeded at a node of the last release

**Found by** `TestRollingUpgradeFromReleasedProgram`, when it was first run from `901ef8be`.

**How it showed.** With nodes still to upgrade, the command exited 0 and said that the cluster had version 7.

**Cause.** A node of that release finds its own upgrade finished. `7f87533c` had no such call, and so had refused it.

**Fix.** The client refuses an answer whose version is below its own.

**Test.** That one.
