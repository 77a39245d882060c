# K2, K4, K6. Losses of which no witness is left

**Found by** readings and tests: [121](121-disk-of-a-single-node.md), [21](021-beyond-one-old-disk.md), [199](199-old-disk-and-leftover-replica.md). They stay as assumptions, and this is why.

A node decides by its disk, its flags, its clocks and what it hears. Each row has two histories in which all of those are the same. It must serve in the second, so it serves in the first.

| Row | A write is lost | The same inputs, and nothing is lost |
|---|---|---|
| K2, and a lone disk of K9 | A lone node's disk is copied. It takes writes, and may grow. The copy starts with the flags of that time, and hears nobody | The node lost power at the moment of the copy, and starts now |
| K4 | C is cut off. A and B are copied, take a write, and are both put back. All three meet | C was cut off, and A and B lost power at the moment of the copies |
| K6 | C is cut off. A is copied, takes a write with B, and is put back. B is abandoned or replaced | C was cut off, and A and B lost power at the moment of the copy. B's disk did not survive that |

A volume's snapshot keeps inode numbers and times, and a moved store changes them, so files tell nothing. A counter outside the store, on the same machine, goes back with the machine's snapshot and is absent after a move.

Whatever did see the lost writes is a witness, and is heeded: a peer that heard a later position (R4), a backup chain, and a feed's cursor.

**Tests.** `TestCopyOfALoneNodeThatIsPutBackWithItsFlagsServesNothingOld` and `TestTwoOldDisksAreNoticed` are expected to fail. `TestOldDiskAndLeftoverReplicaGoOnAtTheOperatorsWord` shows the third.
