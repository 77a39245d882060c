# 1408. After one crash, scans of a healthy node's range waited up to 7 s

**Found by** the tester of transactions.

**How it showed.** 2,048 callers wrote a row and an index key in another range. The rows' holder was killed, and that range served again in 2 s. A scan of the index waited 7.2 s.

**Cause.** A read waits for one part at a time, and the holder asked only about parts that somebody had waited for. So a dead coordinator's parts went one for each tick. Splits, imports and committed parts wait in the same way.

**Fix.** While any overdue part is in somebody's way, the holder asks about all overdue parts. One that nobody has met is barred only if its anchor has a new holder, or 3 s later. Each part has one question under way at most.
Marking all the parts in a read's way was not chosen: each kind of waiter would have had to remember it.

**Cost.** Beside a part that is stuck, a transaction that stays prepared for over 3.5 s may have to make another attempt. Each attempt gets longer.

**Tests.** `TestAbandonedPartsAreSettledTogether`.
