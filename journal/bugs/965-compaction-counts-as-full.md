# 965. A compaction made a nearly full disk refuse writes for a moment

**How it showed.** The drill `zone-lost-crowded --full-size --shipments 400000` failed in all of four runs, with 13 to 27 refused requests. Each store has 65 MB of tables, and 32 MB of room below its limit.
A compaction rewrites all of so small a tree at once, and disks counted as full for about 0.3 s. Nothing was lost.

**Cause.** A compaction's new files counted as used while its old ones were still there.

**Fix.** They are left out until as much has been removed. When compactions pause or fail, all counts again but the old files that readers still hold. Gossip, fetches, imports and placement now take their figure from one place, `Disk.Used`.
The drill, unchanged, then passed six runs of six on a shared machine, and no disk counted as full in any.

- **A pass over the tree can take several compactions.** At first all counted again after each. The drill passed three times, and in the fourth run one request was refused: between two steps, tables that were mostly rewritten had yet to go. In a traced run, 124 MiB of tables held 68 for 80 ms.
- **No more than a third of the room above the limit is left out.** So writes stop by 96.7% of a large disk, or with 128 MiB left of a small one, even if a compaction frees nothing. The limits for replicas and compactions count every byte, as before.
- **A look at the disk can overlap a write or a removal,** and may or may not show it. Both bounds are computed, and the last answer stands if it lies between them. A lock would be simpler, but a fetch would then wait for a removal.

Making compactions stop at the limit was not tried: they would never run on a full disk, where they are what frees space.

**Tests.** `TestCompactionAloneMakesNoDiskCountAsFull`, `TestCompactionInStepsMakesNoDiskCountAsFull`, and those of `diskspace/doubles_test.go`.
