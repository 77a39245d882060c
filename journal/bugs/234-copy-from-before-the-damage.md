# 234. A follower that needed a damaged log entry was sent the same old copy for ever

**How it showed.** `TestDamagedLogEntryThatAFollowerNeedsStopsNoNode` failed once: for 60 s the follower did not catch up, and the damaged node kept the lease.

**Cause.** There were two. A copy goes in place of a damaged entry ([bug 12](012-damage-never-healed.md)), but it is as of the saved applied index, which is up to 63 entries behind.
If the damaged entry was among those, each copy left the follower in need of it, until further writes or a move of the lease saved the index.
And the damaged node drew the lease's next holder afresh at each try, favouring the store with the fewest leases. That was the same follower, which could not take it.

**Fix.** The index is saved before a copy goes to a follower that the log cannot serve. A lease that must go passes over a store that was lately slow to take one, if there is another.

**Cost.** Such a copy waits for a slow entry that is being applied.

**Tests.** `TestDamagedHolderItselfGetsAFollowerPastTheEntry` leaves the lease no other way, and hung without the fix. `TestLeaseThatMustGoIsNotOfferedAgainToAStoreThatDidNotTakeIt`.
