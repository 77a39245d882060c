# 1400. After a planned shutdown, one missing node stopped ranges that had no replica on it

**Found by** the tester of the core.

**How it showed.** Seven nodes were stopped one after another, and all but the last started again. Most ranges whose three nodes ran took no write. After a power cut they all serve.

**Cause.** Each node but the first stops beside a silent peer, and so names a voucher. Most name the same one. Until that answered, the node took no part in any range.

**Fix.** The stop also lists each replica's other voters. Once all of those have checked a run, the replica takes part without the voucher, in doubt, as after a crash.
In turn the voucher's word counts for a replica only once one of them has checked the run too.

That is safe because any run which took part in a range is known to the voucher or to all listed peers. A copy of the stopped disk must pass the voucher and one of those, so it is found out.
The list is fixed at the stop. Two runs from one disk can come to have different descriptors, which need share no peer.

| Tried or weighed | Why not |
|---|---|
| Going on in doubt without the voucher | [The search](../decisions/search.md) loses a write in two moves. It is now a planted bug |
| Several vouchers, of which a majority decides | The last node but one to stop has only one peer left to name |

**Cost.** While a voucher is awaited, the note that the store writes every 250 ms has about 12 bytes more for each replica. A disk that `c0f6c2cb` stopped has no list, and waits as before.

**New replicas.** One that the node did not have at its stop has no list, so at first it waited for the voucher. It may be the very one that a copy of the stopped disk would split off, and trust.
Since [K1](K1-copy-beside-its-original.md), a holder vouches only once the range's other voters have stored that start, and they tell all later voters. So such a copy finds no partner, and a holder's word now does without the voucher's.
That takes cluster version 6, since `c0f6c2cb` ignores the news. The replica still casts no vote in doubt.

**Tests.** `TestRangeServesAfterAShutdownOnceItsOwnStoresAreBack`, `TestOnlyAllOfARangesPeersStandInForTheVoucher`, `TestVoucherAloneResumesNoReplica`, `TestStoreWhoseVoucherIsMissingTakesANewReplica`.
