# 4043. `backup serve` ran out of memory

**Found by** an independent tester, with a server of 1 GiB.

| How it showed | Cause | Fix |
|---|---|---|
| Four counts over 5 million small rows ended the server | A window ended by its versions' weight, and a small row takes several times that in memory | A window also ends at 32 MiB of memory. The counts now take 622 MiB |
| So did a scan of three rows, of which one had 1,050 versions of 1 MiB | A small window held all its blocks, and cannot end inside a key | Beyond one block of each link and 4 MiB, it streams them. The scan now takes 100 MiB |

**Tests.** `TestWindowsOfSmallRowsEndByTheirMemory` and `TestSmallWindowDoesNotHoldAllBlocksOfABusyKey`.

**Cost.** Links are read only forward, so a long backward scan merges small rows more than once: by reckoning twice at 100 bytes, and six times at 10. A forward one fetches some blocks again. Neither was timed.
