# 692. A test's bad block was in no table, and its timeout looked like a stalled range

**How it showed.** `TestMendedImportDoesNotCostTheStoreAtTheNextStart` failed once under `-race` on a loaded machine, after two minutes, with "no replica serves it".

**Cause.** The test was wrong, and the range served throughout. It damaged the log's side file, which is normally also the engine's table. On a slow machine the import sent its rows two or three times,
and a compaction merged those tables into new ones. The test then read a sound row until its deadline, and the last read's error named no holder.

**How it was found.** The log had no line about damage, nor about an unserved range. With 24 copies at once on six cores, 16 of 43 runs never met the damage. Those that were looked at had several side files,
a sound table, and about 200 good reads in 15 s. With 12 copies on eight cores, none of 144 failed.

**Wrong guesses.** A stretched election ([463](463-two-damaged-replicas-beside-a-restart.md)), the node's being judged slow, and a lost wake-up ([691](691-parked-runner-misses-its-wake.md)). Pauses of up to 20 s before the damage changed nothing.

**Fix.** The test waits for compactions, and then damages the row in the side files and in any table that still has it whole. A failure says how many reads went before.

**Limit.** With a fifth of a core for the three nodes under `-race`, about two runs in three still time out, nearly all while they import.

**Test.** `TestImportThatWasStoredAgainIsMended`.
