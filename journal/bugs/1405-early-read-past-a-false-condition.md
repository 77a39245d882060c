# 1405. A run saw the write of a one-shot whose condition was false

**Found by** the tester of the record.

**How it showed.** One client repeated a put of `a` under a condition on `b`, in another range, that was never true. About one in seven of another client's runs of `Update` read that value. Those runs were thrown away.

**Cause.** A commit is queued at its anchor after a trial of the anchor's keys alone, and an early read returned any queued write.

**Fix.** An early read waits for a queued commit unless its trial covered all its conditions, gets and adds. The same mistake was in three more places, which are fixed too:

- An add in another range, or a shared one, can meet a full counter or a value that is no number.
- A commit whose trial met such a write is no better. Nor is one whose trial met a queued write of a key on which it has no place, since it never hears of that write's failure.
- The Go client handed a run's write to its next run though the commit had an add.

**Cost.** A hot key whose transactions also call `tx.Add` passes its lock on only after each commit's prepares. That is large. With one hot key and a counter on another node, commits a second
fell from 3,491 to 608 for 16 callers, and from 8,526 to 402 for 256, in one run of 6 s each on four cores of a busy machine. Transactions with no add keep their early reads, and adds beside no hot key wait for none.

**Not chosen.** The anchor could trust a counter to which its last commit added. But a put of that counter could come in between, unknown to it. [2126](2126-hot-key-that-adds.md) later showed when that is harmless, and took back most of the cost.

**Tests.** `TestEarlyReadSeesNoWriteThatAnotherRangeHasYetToAllow`, `TestEarlyReadSeesNoWriteThatRestsOnSuchAWrite`, `TestNoRunIsHandedTheWriteOfOneWhoseAddFails`.
The client's tests had used this very bug to make an early read fail. They now use a stale read in the other range.
