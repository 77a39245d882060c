# K1. A copy of a disk and its running original each made a majority

**Found by** a reading. It was an assumption, and is now staged on real stores in one process.

**How it showed.** A copy of A's disk started, and reached only B, the holder. The original reached only C. B vouched for the copy, and once B and C were parted, both pairs took writes.

**Cause.** Vouching took the earlier incarnation to have ended. C knew of no later one, and still counted its vote as sure.

**Fix.** A store's requests for support tell of each start that it has met. The receiver ends its session with any earlier incarnation, and calls it old (R4).
A holder vouches only under support that it asked for after it met the incarnation. So every majority that the original could use has a store that refuses it.
A node of `c0f6c2cb` ignores the news, so the fix holds once a range's nodes are upgraded.

**Not chosen.** Having the copy wait for C's own check. One broken link would keep a node in doubt, and a stale descriptor would for good.

**Cost.** Each peer of a node that starts sends one more round of heartbeats. If C dies in the 1.8 s before A is back, B could sometimes vouch on what was left of its lease. Now the range waits for C.

**Still open.**

- If C is sealed out, B endorses the copy without it. The original can then have the keepers lift the seal, and go on with C. Keepers could refuse an earlier incarnation, but one that has restarted knows none, and must still count as having lifted. That was not built.
- If the original has restarted once since the copy, out of B's reach, both have the same count of starts, and neither is shut out. The tester of this fix showed that on real nodes. Telling of whole incarnations should close it, and was not tried.
- By reading, a copy of a keeper can answer one side and its original the other.

**What no program can check.** A machine that is resumed from an image of its memory: see [21](021-beyond-one-old-disk.md).

**Tests.** `TestCopyBesideItsRunningOriginalForksNoRange`, `TestOriginalIsShutOutBeforeItsCopyIsVouchedFor`. `TestCopyThatKeepersEndorseForksNoRange` and `TestCopyWhoseOriginalHasRestartedForksNoRange` are expected to fail.
