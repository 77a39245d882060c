# K9. An only voter took its damaged last frame for a torn write

**Found by** a reading, and left as a limit of [10](010-last-frame.md).

**How it showed.** A store with the only replica crashed right after a write, and a bit of that write flipped. It started without the write, and with no error.

**Cause.** Only a later frame shows that a frame was synced.

**Fix.** While a store is some range's only voter, each frame with entries is followed by a second sync before it counts. That writes a next frame's header, with a body that fails its checksum, at the start of the next 4 KiB block.
Damage before it is then reported, as anywhere else in the log. The header itself passes for a torn write, also in earlier releases, and later frames overwrite it.

| Weighed | Why not |
|---|---|
| The proof right behind its frame | That was built first. A tester damaged their one sector, and three writes went with no error |
| An empty frame, as at a clean stop | Overwritten, it would give a copy of the disk a position whose entries it lacks (R4) |
| Telling a torn write by its sectors of zeros | Damage can be zeros too, and a power cut can leave other bytes |

**Cost.** A commit of a cluster of one takes two syncs, one after the other. Ranges with more voters pay only on a store that also has such a range.

**What no program can check.** A lone disk that is put back, or whose last blocks all turn to zeros: see [K2](K2-K4-K6-no-witness.md).

**Tests.** `TestOnlyVoterTakesNoDamagedWriteForATornOne`, `TestSoleLogLosesNoEntrySilentlyToABadBlock`.
