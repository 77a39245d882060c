# 171. A full backup after a damaged chain closed the gap that marked lost history

**How it showed.** After `recover`, the new chain's first manifest was damaged. The next full backup then started exactly at the end of the chain from before the loss, and `backup changes` passed over the lost writes with exit code 0. Found by an independent trial.

**Cause.** A full link starts where the last trusted link ends, but asked the ranges only for the record of the newest link, which here lay in the damaged chain.

**Fix.** Every link, full or not, asks for the record of each chain that it meets or overlaps (B10). A first version called any missing record lost writes, and the model test of chains refused that: ranges also drop the records of chains that are long past. The reason now says only that the proof is missing.

**Test.** `TestFullBackupPastADamagedChainMeetsTheOneBeforeOnlyInOneHistory`.

**Cost.** If the two newest chains have no sound link, or the first try at the full backup fails, the new chain may start after a gap though nothing was lost. Feeds of the backup refuse to cross it.
