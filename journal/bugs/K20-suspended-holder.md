# K20. A lease could outlast the suspension of its machine

**Found by** a reading of the manual's assumptions. No machine was suspended.

**How it would show.** A holder wakes after another has taken its lease, and serves an old value.

**Cause.** Support was counted on Go's monotonic clock, which stands still in a suspension.
The gap was narrower than the manual said. A read also needs a ceiling above the wall clock, which jumps on waking. So it took a wall clock that was behind, or was set back.

**Fix.** Support is counted on a clock that adds the suspended time (`CLOCK_BOOTTIME`, or `CLOCK_MONOTONIC_RAW` on macOS, where it was only compiled). A suspension is then a pause like any other.

**Cost.** Each reading of that clock also reads the wall clock.

**What no program can check.**

- A host may stop a virtual machine with all its clocks. Every reading in the guest is then what it would be without the stop. Only asking a peer at each read would tell, which is to have no leases.
- `now` and a backup's end need wall clocks within 250 ms. Nodes compare them at each heartbeat, and one that is out stops serving. A clock that has stepped back since the last comparison is unknown to the others until the next.

**Tests.** `TestClockCountsSuspensionsButNoStepOfTheWallClock`, on stand-in clocks. `TestHolderServesNoReadOnceItsWallClockShowsASuspension` passed before the fix too.
