# 254. A TypeScript follower kept lost writes with no error

**How it showed.** Found by an independent trial of [bug 215](215-feed-position-moments-after-a-copy.md). All nodes died in the middle of a period, and their disks were put back. The follower went on by itself, and called the rows that it had given resolved.

**Cause.** It finishes a period that was cut by reading it again up to its newest row, and skipping what it has given. It took for granted that those rows were still there, and gave that time, which has no receipt, as a position.

**Fix.** It compares a hash of what it skips with one of what it gave, and fails with `not_covered` if they differ. [Bug 257](257-typescript-position-with-no-receipt.md) gave the position a receipt.

**Cost.** One hash for each row.

**Test.** "a feed that was cut goes on only if the cluster still has what it gave".
