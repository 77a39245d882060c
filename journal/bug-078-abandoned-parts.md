# 78, in part. An abandoned part blocked its keys for up to 10.5 s

**How it showed.** A transaction whose ID was 10 s old lost its coordinator, or its abort overtook its prepare. Found by the reviews of `transactions` and `patterns` before this round.

**Cause.** A part's holder gave an old transaction that much more time before it asked the anchor, so that slow ones finish.

**Fix.** It asks after 500 ms in any case. The anchor then bars the attempt if that began under an earlier lease, since its coordinator was that lease's holder.
A holder also remembers an abort that found no part, and turns that prepare away.

**Tests.** `TestPartOfAKilledCoordinatorIsSettledWithinThreeSeconds`, `TestPrepareThatComesAfterItsAbortHoldsNobodyUpForLong`.
