# 165. An abort waited on disks that were full to the last byte

**How it showed.** Found by an independent trial of the promises, as the rest of [15](015-crash-loop-on-a-full-disk.md). With all three disks filled by another program, `import abort` ended with
`outcome_unknown`, and the import's space did not come back until somebody else made room.

**Cause.** Clearing an import takes a flush and a new manifest, and only the log had a reserve.

**Fix.** The engine keeps allocated room in an empty file: a buffer's worth, or a 64th of the disk. When the disk has less than that free, or has just refused a flush, the file is removed for one flush or
one rewrite that frees space, and what is left is allocated again at once. Giving it up for good would serve once, since whatever filled the disk would take the rest. It is made or topped up only while the disk has room.

**Cost.** Up to 64 MiB of each disk.

**Limits.** The node still waits, with nothing lost, if its unflushed writes exceed the reserve, another program takes the room during the flush, or the file system cannot allocate ahead.

**Tests.** `TestSpansAreRemovedOnADiskWithoutAFreeByte` and `TestImportIsAbortedOnDisksWithoutAFreeByte` fail if flushes do not get the reserve. In the trial's script, whose filler writes every 50 ms,
the abort ended and its rows were cleared.
