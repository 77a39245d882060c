# 285. Leftover replicas went at one a second, and kept their node in doubt

**How it showed.** Found by an independent trial. A node returned after its replicas had been rebuilt elsewhere, and 400 of those ranges had merged. `status` was unhealthy for 139 s, and named sound ranges.
A clean restart beside a dead node in that time made their shared ranges wait. Nothing was lost.

**Cause.** No peer has such a range any more, so none says that the replica was removed. It must ask, and replicas without a leader share one question a second. Until the last has gone, the store is not vouched for.

**Fix.** A replica whose keys the directory has in later ranges that do without this store asks under a limit of its own, of 200 a second. The answer is judged as before, and R6 is unchanged. The same scene was then healthy 16 s after the node's return.

**Cost.** More questions after such a return. The first still came after 10 to 15 s, until [bug 1110](1110-leftover-waited-to-ask.md) was fixed.

**Test.** `TestLeftoversOfMergedRangesGoSoonAfterTheirNodeIsBack`, which has 97 left without the fix.
