# 1769. Go sent a slow commit again, up to twice, if its lease moved meanwhile

**Found by** the cell "A request is slow to send" of `TestRules`, which failed 9 of 16 runs by itself on a busy machine. A new cluster then still spreads its leases.

**How it showed.** A commit of 12 MiB took 13 or 19 s over a link of 2 MiB/s, in place of 6. It applied once.

**Cause.** After 2 s, the client takes a request back from a node whose lease has left, since that node's disk may hang. Had it waited, the node would have told it to send the commit elsewhere.

**Fix.** A node passes a client's commit of 1 MiB or more on to the new holder. The client waits 0.8 s longer for each MiB before it takes one back.

**Not chosen.** Never taking one back. A node whose disk hangs keeps it for good.

**Test.** The scene `leaseMovesDuringASlowCommit` of `TestGosHabits`.

**Cost.** A node whose disk hangs holds a large commit up for that much longer, 13 s at most. Over a link slower than 1.25 MiB/s, a move of the lease can still cost another copy.
