# Bug 142: once the cluster had lost its signing key, upkeep made kept heads fail

Found while examining what `recover` and disks that are put back do to the `signing` table.

**Seen as** `verify --expect` calling a sound chain damaged, for good, after a compaction had joined its links. A base would have done the same.

**Cause.** A chain with another key was taken for an unsigned one, and got unsigned files. New links were safe: a range that loses the key also loses the records of the links (B10), so a new chain starts.

**Fix.** A chain that this cluster signed with a key that it no longer has is left as it is. A compaction refuses it, schedules pass over it, and an expiry gives it no base.
A backup whose draft names a lost key fails, where it would have published a link that no head can vouch for; that case has no test.

**Cost.** Such a chain keeps its early links until it expires whole.

**Test.** `TestKeptHeadStillCountsOnceTheClusterHasLostItsKey`.
