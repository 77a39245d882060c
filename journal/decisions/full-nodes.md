# Collection, indexes and filters at 1 TB

**Problem.** In a scaled model of the engine, collection read 3.8 TB a day to free 48 GB. Indexes and filters needed 38 GB of memory, so a cold get took 2.5 to 4.8 file reads, and a timeline 8 to 11.

## Collection

Compactions drop what lies beneath an old, untagged version. A range is read only if 128 samples find a fifth of it to be garbage, and once in 28 histories, so that deletions do go in the end.

| Question | Answer |
|---|---|
| Where does a compaction get each range's oldest time? | From the states in its own tables. One from memory could be lost in a crash, or with a copy, while the versions stayed dropped |
| Why not drop deletions? | Timestamps do not follow the order of runs: imports, settling and copies put old ones on top. No merge can know that a deletion hides nothing |
| Why does an import's row hide nothing? | A newer run may have made it dormant |
| What if a newer run has erased the version on top? | Then nothing beneath it is dropped. The merge looks that up before each drop (`journal/bugs/570-compaction-drops-a-row-beneath-an-erased-version.md`) |

**A trap.** A step for one key told followers that nothing lay below the holder's oldest version. Once replicas drop garbage at different times, a follower would have erased a deletion and revived the row beneath.
It now looks for itself, and compactions drop nothing until every node does. `TestAStepThatWasPlannedOnASievedReplicaRevivesNothingOnAnother` holds that.

## Reads

| Change | Gains | Costs |
|---|---|---|
| Blocks of the two lowest levels grow up to 32 KiB, until their indexes fit | 25 GB of index become about 3 | A get decompresses more, but only in a store whose index did not fit |
| An index item takes 28 bytes and its suffix, not 32 | A tenth of that | |
| Filters above the lowest level list *folders*, the keys' starts up to a slash | A timeline reads only the runs that have its shipment. With all in memory, 19–23 µs became 13.5–14.7 | Those filters double. Writes were within the noise: 6.3–6.4 µs a post, against 6.1–6.7 |
| 8 bits a key where blocks are large | A fifth of the filters | 0.015 reads a get |

A table says by its length that its filter has folders. So old tables need no conversion, and old programs read new ones.

**Wrong guess.** Arithmetic gave 5.7 GB of pages for each TB. A store of 12 GB had 7.3, since history and young runs have small blocks, and with a quarter too little cache a get took 1.5 reads.
So the cache of rows now gives way down to an eighth of `--cache`.

**The model misleads about reads** above a scale of 32, since each tiny table still has a whole page of filter. At 512 a get took 2.0 reads.

## Writes

Tables are still written 25 times over. Reaching 15 would take tiers, with about twice the runs, which every scan outside a folder would pay for. That was not built.
