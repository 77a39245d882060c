# 3181. An abort during a URL's first backup left no marker for the way back

**Found by** a second reader of the tests that were deleted since `7f87533c`. No release had it.

**Cause.** While an upgrade is unfinished, an abort leaves a marker with each backup, since `7f87533c` has no other witness of it if disks are put back. The list of URLs left out those whose first backup was still running.
Only that release, on disks from before the abort, could then have committed the import. That last step was reasoned, and not run.

**Fix.** Running backups that have begun to write count too, as they did in `7f87533c`.

**Test.** The case "during the first backup" in `restore/wayback_test.go`.
