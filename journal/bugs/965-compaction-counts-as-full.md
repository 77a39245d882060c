# 965. A compaction can make a nearly full disk refuse writes for a moment

**Open.** A compaction's new files count as used while its old ones are still there. If they take the disk past its limit, writes fail with `disk_full` until it ends. Nothing is lost.

**How it shows.** The drill `zone-lost-crowded --full-size --shipments 400000` failed in all of three runs, with 13 to 27 refused requests. Each store has 65 MB of tables, and 32 MB of room below its limit.
A compaction just after the zone's loss rewrites all of so small a tree at once, and disks count as full for about 0.3 s.

**A fix** would leave a running compaction's files out when a node decides that its disk has become full. The room above the limit is meant for them.
Gossip, fetches and placement's room would all have to agree, and a full disk must not seem free between the old files' removal and the compaction's end. It has not been tried.

**Test.** `TestCompactionAloneMakesNoDiskCountAsFull` is expected to fail.
