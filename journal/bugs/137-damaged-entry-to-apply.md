# 137. A damaged log entry that was still to apply panicked the node

**How it showed.** Found by the simulator, in the first 80 seeds with failing disks. [Bug 12](012-damage-never-healed.md) had left it as a limit. With no service manager, the node stayed down.

**Cause.** Raft panics at any error from its storage but the one for a compacted log, and an entry that is still to apply cannot be called that.

**Fix.** The store's loop takes that one panic as it takes damage in the engine that it cannot get around: the store stops, applies nothing more, and starts again in the same process.
That start reads the whole log, finds the damage and asks for a new life. Any other panic still ends the process.

Whether an entry is still to apply goes by what Raft has been told. Going by the range's own state, which can be ahead, made a campaign panic in seed 1,002,137.

**What would not have worked.** Giving Raft no entries and no error. It then polls without end, and panics all the same when it campaigns.

**Test.** `TestDamagedLogEntryThatIsStillToApplyStopsNoNode`.
