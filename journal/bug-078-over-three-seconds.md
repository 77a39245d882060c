# 78. Keys were away for over 3 s (partly open)

## An abandoned part blocked its keys for up to 10.5 s

**How it showed.** A transaction whose ID was 10 s old lost its coordinator, or its abort overtook its prepare. Found by the reviews of `transactions` and `patterns` before this round.

**Cause.** A part's holder gave an old transaction that much more time before it asked the anchor, so that slow ones finish.

**Fix.** It asks after 500 ms in any case. The anchor then bars the attempt if that began under an earlier lease, since its coordinator was that lease's holder.
A holder also remembers an abort that found no part, and turns that prepare away.

**Tests.** `TestPartOfAKilledCoordinatorIsSettledWithinThreeSeconds`, `TestPrepareThatComesAfterItsAbortHoldsNobodyUpForLong`.

## A holder lost during splits left the new ranges away for up to 4.3 s

Found by the review of `replication` before this round. Both survivors waited equally long for the dead holder to lead a new range, and then split the vote.
The leader that applies the split now campaigns at once, and the others wait by rank. `TestRangesThatWereSplittingServeWithinThreeSeconds`.

## Open

Found by the review of `recovery`. No fix was tried for these.

- The keys of an import whose node is lost in its commit wait until the job's claim has lapsed: up to 4.0 s on simulated time, and 4.9 s on real processes.
  `TestImportsKeysServeWithinThreeSecondsOfItsNodesLoss` is expected to fail.
- A lost zone's 12,000 leases took up to 3.8 s to move on eight cores, since the elections take the CPU.
- Transactions that queued for a hot key during a failover still take their turns one by one. See [failover](failover.md).
