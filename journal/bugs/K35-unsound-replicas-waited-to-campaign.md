# K35. Two damaged replicas whose election failed waited 30 s to try again

**Found by** a test, and left as a limit of [463](463-two-damaged-replicas-beside-a-restart.md).

**How it showed.** After a split vote or a lost message, their range had no leader for half a minute.

**Cause.** A replica doubles its election times for each term that passes without a lease, in case the other voter is only slow. A damaged one may apply no lease, so every term counted.

**Fix.** An unsound replica counts from the last term in which it knows of a commit.

**Cost.** While two such replicas have no sound one beside them, they hold an election every few seconds.

**Test.** `TestUnsoundReplicasSoonRepeatAnElectionThatFailed`. It keeps leases away by dropping messages, not by a bad block.
