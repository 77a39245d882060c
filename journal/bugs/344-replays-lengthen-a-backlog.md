# 344. After a failover, replays worked off a hot key's backlog slowly

**How it showed.** `TestHotKeysBacklogWaitsNoLongerThanTheFailover` failed in 5 runs of 11, with waits of up to 5.4 s for a failover of 2 s. Its Updates lock one key, get another, and write a range whose holder is lost. No release had this.

**Cause.** Not fully traced. Replays raised that shape from 88 to 205 commits a second, and with it the test's load. Their chain fails while the range is away, and they then lose several more runs.
Ordering batches by age, leaving them after a conflict, and allowing more replays did not help.

**Fix, in part.** A function that locks only one key by `GetForUpdate` is no longer replayed. It has its old rate, and in 30 runs waited 2.4 s at most.
Functions that are replayed may still wait two or three times as long as such a failover, at a load that they could not carry without replays.
