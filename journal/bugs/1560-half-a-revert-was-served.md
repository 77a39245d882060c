# 1560. `recover --keep-partial` after an unfinished `--whole` served half a revert

**Found by** the tester of power loss and full disks.

**How it showed.** A revert stuck halfway ([1561](1561-revert-stuck-on-a-full-disk.md)), and the operator applied `--keep-partial` instead. Of 1,500 rows, from none to all were left, and repeats under own IDs applied twice.

**Cause.** The new order replaced the unfinished one, and knew nothing of what that had written. The revert removes outcomes and rows in different batches.

**Fix.** `--keep-partial` is refused while a revert has begun and can be finished. If it cannot, or a second loss has taken a part of a finished one, the commits count as unmarked, and keeping them takes `--allow-repeats`.

**Cost.** The choice of `--whole` is final once the survivors have started with it. `history` still has what it gives up.

**Test.** `TestRevertThatHasBegunIsNotLeftHalfway`.
