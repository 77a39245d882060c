# Bug 129: of two processes that ran one store, the loser ran on for good

**Seen as** gets that failed with "node 3 has not answered" while `status` was healthy, after the machine that a node had moved from booted again. So it was with an
original that was paused or cut off while its copy took over, and with a copy that had the same advertised address. Found by an independent trial of the fix for [bug 19](019-copied-store.md).

**Cause.** The peers' verdict and their echo went by heartbeat, to the store's address, and they keep their connection to the store that won. The loser's gossip still worked, and took the address back.

**Fix.** The answer to a stream's hello, and to each ping, carries the echo, so the process that opened the stream learns that another has been accepted. It retires as an
old disk does. If its request for a next life then finds the store running elsewhere, it marks its files and exits: were it to go on asking, it would end the winner's life
at that one's next restart. A store with no replicas opens no stream, so any store greets a member when gossip brings a record of it that it did not write.

**What failed on the way.** The first fix had a store that no peer accepted look at its registered address. An original has registered already, so it never looked. That is removed.
Greeting only after being outbid missed twins whose versions rose in step, since neither record is then newer. The check at a start at a new address stays, because it keeps
a copy from unsettling a sound original at all. So does the echo in heartbeats, which reaches a machine that is resumed with its memory before it has reconnected.

**Limits.** Peers at `6de72b7` send no echo. Each twin may be refused by some peer, and then one of them takes a new life. A loser that finds the winner down takes the node's next life, as any old disk would.

**Cost.** Up to 22 bytes in each such answer, and a connection or two at each start.

**Tests.** `TestOriginalStopsOnceItsCopyHasTakenOver`, `TestOriginalWithNoReplicasStopsOnceItsCopyHasTakenOver`, `TestCopyWithTheSameAdvertisedAddressStops`,
`TestStoreThatWasLeftBehindByAMoveExits`, `TestSenderHearsWhatIsRememberedOfItOnItsOwnStream`.
