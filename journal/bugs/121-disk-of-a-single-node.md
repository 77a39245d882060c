# Bug 121: a disk from when the cluster had one node was trusted

**Seen as** a node that read an old value and acknowledged a write, which was gone once it reached its peers again. Its disk had been copied before the cluster grew
to three, and was put back while it was cut off. Found by the second reader of the changed tests.

**Cause.** On that disk each range has one voter, so there was nobody to ask. The node stopped at the first heartbeat from a peer, but served until then. The same went for
a copy from just after a node had joined, and for one from just after `recover`.

**Fix.** After a restart, a range's only voter waits for an *inquiry*. Each address of `--join` must answer. Each member that the disk or an answer names must say
what it remembers of this disk, [on the stream that asks](129-store-left-behind.md). The node also listens for a second, and asks at its advertised address if that is not its listener's.

| Who is silent | The way on |
|---|---|
| A member | Start it, or `node abandon`. One that was abandoned, or named as lost in a recovery, is not waited for |
| A listed address that no known member has | Start that node, or start this one without it in the list |

After a `recover` with several survivors no listed address is waited for. At first only those of lost nodes were excused, and the runbook's drill hung on one that a lost node had left earlier.
An operator's word that is kept on the disk was weighed, such as that of `init --assume-new`. It would be copied with the disk, and be false by the time that the copy is used.

**What remains, and why.** A node decides by its disk, its flags and what it hears. Take a disk that knows no other member, flags that name none, and silence. In one history
that is a cluster of one that restarts, which must serve unattended. In the other the cluster has grown, and the disk was put back while the rest is off or cut off. Nothing differs.
So it is for a copy of the only survivor of a recovery, and for a copy of a cluster of one that cannot reach its original, which is in every bit a store that has moved.
Only the flags lie outside the disk. So a cluster [grows only under flags that name another node](327-member-with-nobody-to-ask.md).
Noting the files' inode numbers would tell a copy by `cp` from its original, but not from a store that has moved, and a volume's snapshot keeps them.

The check goes by positions, as for learners. A crash could once cost those that mattered ([1181](1181-copy-beside-a-second-voter.md)).

**Cost.** A cluster of one whose list names a node that is yet to come no longer serves after a restart until that node answers or is taken off the list. After `recover`, a range with one
replica waits for all survivors. With nobody silent a restart takes no longer, since the node already waits 1.8 s for its old promises to lapse.

**Tests.** `TestCopyFromBeforeTheClusterGrewServesNothingOld`, `TestCopyThatKnowsAnotherMemberServesNothingOld`, and those in `internal/node/startup/inquiry_test.go`.
`TestCopyOfALoneNodeThatIsPutBackWithItsFlagsServesNothingOld` is expected to fail.
