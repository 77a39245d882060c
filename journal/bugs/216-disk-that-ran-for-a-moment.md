# 216. A disk that ran for a moment after its copy formed a majority with a leftover replica

**How it showed.** It was a limit of [bug 199](199-old-disk-and-leftover-replica.md), and had no test. A range on A, B and X moved on without X within 2 s of a copy of A's disk, and A crashed.
Later B's disk was replaced. A's copy and X then elected a holder, which served a value that an acknowledged write had replaced.

**Cause.** B's loss excuses A unless the member table shows that A had come further. Only A itself told the table that, up to 2 s late.

**Fix.** Each node also knows how far its peers' logs have come, from their messages (R4). Once a peer is silent, the node puts that in the peer's record. So it is enough that
one node which heard A after the copy runs on for a second or two. F4 gains the same evidence.

**Cost.** One more change of a record from each peer of a store that falls silent. Nothing new is stored or sent.

**The rest.** All who heard A may be lost first: A was cut off from the range's new replicas, and B's disk went within about 2 s of A's crash. Or A had just restarted, and gossip did not know that run yet.
So the grant of B's next life waits half a second, fetches every other store's own record, and names those that do not answer in the record that ends B's life. B's loss excuses none of them until `node abandon`.
The same answers count for U6, so a range of three that B really had is not affected. Nor is one in which such a store is taking B's place.

**Its cost.** A replacement takes half a second longer, 2 s more beside a node that has just died, and fetches each node's table. A record has two more fields.
A range may need the operator if such a store later joins it beside B, or if it has more than three voters.

**Limits.** `node abandon` and `recover` are the operator's word, and name nobody; so is the abandoning of a damaged disk that ranges wait for. A granter of the last release names nobody either.
A later loss of the same node replaces the list with its own.

| Not taken | Why |
|---|---|
| A receipt, as for feeds (F5) | A and X elect while the cluster's own tables are out of reach |
| A peer also reports runs that gossip has not seen | An old copy that is then refused would make the sound store look put back |

**Tests.** `TestDiskThatRanForAMomentAfterItsCopyMakesNoMajorityWithALeftover` and `TestDiskThatOnlyTheHolderHeardAfterItsCopyMakesNoMajorityWithALeftover`.
`TestDiskThatOnlyALostDiskHeardAfterItsCopyMakesNoMajorityWithALeftover` and `TestStoresThatWereUnheardAtALossStaySoUntilTheOperatorsWord` are for the rest.
