# Bug 94: a restore deals out ranges blindly, and false verdicts of slow disks pile up leases (open)

Seen in [the two-terabyte run](two-terabytes.md#what-is-still-weak) before this round: nodes held 7.1 to 18.4 GB after a restore.

**Shown.** `TestDealGivesFewerRangesToAStoreThatHoldsMuch` is expected to fail: a store with a hundred times the others' bytes is dealt as many ranges. That a restore which fits
can fail with `disk_full` follows by reading, and was not run. Nor were the false verdicts reproduced. They need nodes with no CPU left, whose timed write includes the wait for a core.

**No fix was tried.** A deal would need the new ranges' sizes and each disk's free room, and the balancer would have to agree with it, or it moves the ranges back to level their number.
The verdict would need the time of the sync alone. Both need a fleet to check.
