# Bug 11: a failed raise of the horizon was never stored

**Seen as** a store that had no horizon after a restart, though it had taken a snapshot from a sender with one. It could then take an old
committed ID for one that never ran. The lost horizon was shown, and that effect was not.

**Cause.** The horizon rises in memory first, since readers must see it before outcomes go. If the engine then failed, as on a full disk,
the resent snapshot found nothing to raise, and skipped the write.

**Fix.** The horizon remembers what the engine has taken, and writes until that is all of it. It costs nothing.

**Test.** `TestHorizonIsStoredWhenACopyIsSentAgain`.
