# 216. A disk that ran for a moment after its copy formed a majority with a leftover replica

**How it showed.** It was a limit of [bug 199](bug-199-old-disk-and-leftover-replica.md), and had no test. A range on A, B and X moved on without X within 2 s of a copy of A's disk, and A crashed.
Later B's disk was replaced. A's copy and X then elected a holder, which served a value that an acknowledged write had replaced.

**Cause.** B's loss excuses A unless the member table shows that A had come further. Only A itself told the table that, up to 2 s late.

**Fix.** Each node also knows how far its peers' logs have come, from their messages (R4). Once a peer is silent, the node puts that in the peer's record. So it is enough that
one node which heard A after the copy runs on for a second or two. F4 gains the same evidence.

**Cost.** One more change of a record from each peer of a store that falls silent. Nothing new is stored or sent.

**Open.** All who heard A may be lost first: A was cut off from the range's new replicas, and B's disk went within about 2 s of A's crash. Or A had just restarted, and gossip did not know that run yet.
That takes one old disk and one lost one at the same moment, and is in the README's known issues.

| Not taken | Why |
|---|---|
| A receipt, as for feeds (F5) | A and X elect while the cluster's own tables are out of reach |
| A peer also reports runs that gossip has not seen | An old copy that is then refused would make the sound store look put back |
| A loss excuses no store that was silent when the next life was granted | This should close it, since U6 has a range's real voters answer then. The record would need a list that the operator's word can clear, and fresh positions of all others. **It has not been built** |

**Tests.** `TestDiskThatRanForAMomentAfterItsCopyMakesNoMajorityWithALeftover` and `TestDiskThatOnlyTheHolderHeardAfterItsCopyMakesNoMajorityWithALeftover`.
`TestDiskThatOnlyALostDiskHeardAfterItsCopyMakesNoMajorityWithALeftover` is expected to fail.
