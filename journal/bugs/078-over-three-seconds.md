# 78. Keys were away for over 3 s (partly open)

## An abandoned part blocked its keys for up to 10.5 s

**How it showed.** A transaction whose ID was 10 s old lost its coordinator, or its abort overtook its prepare. Found by review.

**Cause.** A part's holder gave an old transaction that much more time before it asked the anchor, so that slow ones finish.

**Fix.** It asks after 500 ms in any case. The anchor then bars the attempt if that began under an earlier lease, since its coordinator was that lease's holder.
A holder also remembers an abort that found no part, and turns that prepare away.

**Tests.** `TestPartOfAKilledCoordinatorIsSettledWithinThreeSeconds`, `TestPrepareThatComesAfterItsAbortHoldsNobodyUpForLong`.

## A holder lost during splits left the new ranges away for up to 4.3 s

Found by review. Both survivors waited equally long for the dead holder to lead a new range, and then split the vote.
The leader that applies the split now campaigns at once, and the others wait by rank. `TestRangesThatWereSplittingServeWithinThreeSeconds`.

## An import's keys waited up to 5 s when its node was lost in its commit

Found by review, and again by an independent trial of the promises.

**Cause.** Nobody went on with the commit until the job's claim had lapsed, which takes 3 s and a second look.

**Fix.** A holder tells its node when a request waits for an import. After 0.4 s that node asks the job's owner whether it still runs the job, and adopts it if no yes has come
by 1.4 s. The commit's steps are unchanged, and so is the fence on the old owner: only the time of the adoption is new, and no rule rests on that.

Having each holder drive the commit itself was considered and dropped. Every node would ask every range, and a failed commit would have no job to report it.

**Cost.** An owner that is merely silent for a second loses the job, and its heir repeats the commit's steps. A job that has lost two owners in a row waits for its claim again, so slow nodes
cannot keep taking it from each other. During an upgrade the wait is as long as before.

**Test.** `TestImportsKeysServeWithinThreeSecondsOfItsNodesLoss` kills, cuts off and restarts the node.

## A hot key's backlog waited for up to 4.5 s

Found in [the study of failovers](../decisions/failover.md), which blamed the turns themselves. But a backlog that is served oldest first, at the usual speed, waits no longer than the failover took.
A test with six shapes at two thirds of a key's rate showed that locks now meet that, and that commits across ranges did not.

**Cause.** Commits that had queued for two seconds counted as the node's load. Credit fell to a call a second for all its keys, the hot key stood idle for 0.7 s, and the clients then sent their newest calls first.

**Fix.** The wait for a key is no longer counted, until the node has 1,024 commits unanswered. From there credit bounds the queues as before. The longest wait in 20 runs of all shapes was 2.5 s, on simulated time.
The runs at 120,000 requests a second were not repeated.

**Test.** `TestHotKeysBacklogWaitsNoLongerThanTheFailover`.

## A lost zone's 12,000 leases took up to 3.8 s to move on eight cores

Found by review.

**Cause.** All elections began together and shared the cores, so all ended late. Their messages stood in queues for longer than a campaign's timer, so each range campaigned three times. The profile is flat.

**Fix.** A store holds 32 elections at a time, in order. A range that was asked for in the last 3 s needs no turn.

Nine nodes on three cores, with 15,000 ranges; a zone of 5,000 leases is killed. Each figure is one loss, on a busy machine:

| Writes a second, to ranges at random | | Slowest write, s | All leases back, s | Campaigns for each |
|---|---|---|---|---|
| 300 | Before | 3.86, 4.96, 4.31 | 4.0, 5.2, 5.5 | 3.1, 3.4 |
| | With 64 turns | 2.65, 2.92 | 5.6, 5.0 | 1.0, 1.1 |
| | With 32 | 2.28, 2.11 | 4.7, 4.0 | 1.0, 1.0 |
| 2,000 | Before | 4.19 | 5.1 | 2.9 |
| | With 32 | 3.71 | 5.5 | 1.2 |

**Cost.** A range that nobody asks for may be without a holder for longer, most of all where an election takes long: a store then holds as few as 64 a second. Its first request waits for that election.

**Test.** `TestRangesThatRequestsWaitForElectFirst`: 2.5 s, against 8.4 s without the fix.

**What failed.** When the zone returned, writes waited 7.5 to 9 s, with and without the fix. The returning nodes applied the test's splits again on the same three cores, while the others caught 10,000 ranges up.
Having that catching up take turns too left 8.6 s, so it was dropped. Whether separate machines would show it is not known.

## Open

If requests wait for most of the lost ranges, no order helps: the cores must hold all those elections, and that takes over 3 s from about 1,500 lost leases for each core that is left.
Only a cheaper election or a shorter lease would change that. `TestAllRangesOfADenseStoreServeWithinThreeSeconds` is expected to fail.
