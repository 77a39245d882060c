# A bad block costs its ranges

**Problem.** One flipped bit set the whole store aside: 3.0 GB were copied for it in a test, and a node of 1 TB would take hours. Nothing read the blocks of quiet ranges, so damage could gather on all three replicas.

**What is lost.** The damaged table is read again through its indexes, past all caches. A bad block stands for the keys from the last of the block before it to its own last, since a scan looks one block ahead.
Damage is no longer a flag: it lasts while a slice of that table has such keys. So a read that failed once, and succeeds now, costs nothing.

**How a replica is replaced.**

| Option | Verdict |
|---|---|
| Remove it and add it again | The range has two voters meanwhile, and a cluster of three has nowhere else to put it |
| Stop applying until a copy that is further arrives | The log cannot be cut while the copy waits its turn, and a range whose replicas are all damaged would stop serving its sound keys |
| Let the copy take the replica back | Chosen. It is what a crash does to unflushed writes. The log and the votes stay, so R6 needs no new case |

A copy may not go back past a split, merge, freeze or change of replicas, nor past the start of the log, which is held while the copy goes in. It is then asked for again.

**What still costs the store.** A block with locals, which no peer has, and one that crosses from one kind of entries to another. An index has only last keys, so such a block could hold any range's.
Cutting tables at those bounds would triple the files and syncs of each flush, for about one block in a million at 1 TB.

**The scrubber** goes by keys, not by tables' numbers. By number, a table made just after a pass began would wait for almost two periods. It drops each piece from the page cache before reading it, or it would check memory.

**A wrong guess.** Cutting the bad keys out of the slices seemed enough. But reading ahead then met the bad sector from a sound block, and blocks between two replicas kept keys that belonged to none.
Reads now fall back to the one block, such gaps are cleared, and the rest of the table is written again.

## Damage in the log

**A side file** is a hard link to an import's table, so it shares that table's bad block ([402](../bugs/402-mended-block-stays-in-a-side-file.md)). Damage is over only once the side files have been read again, the log is cut past the bad ones, and the engine's manifest is saved.
A start accepts a bad side file whose entry the engine has applied, and cuts it too. That covers a restart before or during the mend.

**Limits.** The cut takes all older segments, so followers that lag may need copies. An entry that is still to apply costs the store, so the store flushes once no side file has come for a second ([461](../bugs/461-side-files-needed-long-after-an-import.md)).
A start does not look for the engine's link to a bad side file: a read or the scrubber finds it, as any other bad block.

**A bad frame** could hold any range's votes and entries ([460](../bugs/460-damage-in-the-log-cost-the-store.md)). A running node cuts its log past the entry, as for a side file. The log has checkpoints with every vote, note and last entry. A start goes on from the first after the damage, if the engine has applied all up to there.
The result is what a cut would have left, so nothing is forgotten.

**Rejected.** Dropping the ranges that a bad frame names trusts bytes that failed their checksum. Ending the log at the bad frame makes it an old disk, of which a range may have only one.

**Limits.** An entry that is still to apply costs the store, and so does damage after the last checkpoint that the engine has reached.
