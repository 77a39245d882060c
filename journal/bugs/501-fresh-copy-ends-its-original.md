# 501. A fresh copy with the same advertised address cost its original a life

**How it showed.** `TestCopyWithTheSameAdvertisedAddressStops` failed in 4 of 40 runs. Both processes were told that their disks had lost writes, and the original was rebuilt. No write was lost.

**Cause.** A store looked for its original only if its address had changed. Otherwise that was left to the peers (R4). One that had heard nothing from the original since the copy was made
took the copy for a restart, and then the original for an old disk. The other peer had heard more, and refused the copy. In the run that was traced, the copy ended at position 34, and the peers knew of 34 and 36.

**Fix.** Before it meets any peer, a store whose advertised address is not the one that it listens on asks who runs there. If that is its own store, it refuses to start.

**Cost.** One call at such a start, beside those of [173](173-old-twin-harms-the-sound-store.md) and within their second.

**Limit.** A copy that cannot reach the address is left to R4, and may still cost the node a life.

**Test.** The same, which now requires the refusal.
