# 971. A standby showed half of a link that it had left

**How it showed.** By reading. In a directed test, a standby of some keys had begun a full backup of all keys when its own chain got a late link. It took that lighter link, and then showed a row
of the other keys that the primary had deleted. It was in no release.

**Cause.** A standby recorded the keys of the links that it had finished, and not those of one that it had begun. For the same reason, a first load that was interrupted
never went on once the chain had been widened: it asked for keys that its time did not have.

**Fix.** It records a stretch's keys before it stores any version, and from then on takes only links that have them all.

**Tests.** `TestStandbyLeavesNoHalfOfAWiderLinkForANarrowOne` and `TestStandbyFinishesItsFirstLoadThoughTheChainHasWidened`.
