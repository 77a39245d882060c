# Reads that miss every cache

A node of 1 TB holds 30 times its memory, and about half of the ledger's requests then reach the disk. Earlier figures were all taken with the tables in the page cache.
Three nodes whose tables were dropped from it four times a second showed the faults below. The machine was shared, and its host took 10 to 40% of the CPU, so only counts and large ratios mean much.

## A batch's reads overlap

The reactor tries each read with `RWF_NOWAIT`. A refusal still starts the transfer, so by the time that one worker waits for a batch's blocks in turn, all are on their way.
Blocks over 16 KiB were refused before that call, and so were really read in turn. That is any large block that compresses less than 2:1. On a disk of 1 ms it halved the top rate.

Brief reads now take up to 64 KiB, which is any block of small rows. For a larger one they ask for the first 256 KiB with `POSIX_FADV_WILLNEED`.
Only advising, for all blocks over 16 KiB, would overlap them too, but would send each cached one through a worker, which costs more than the copy.

| The worker's time for 16 cold gets of noise, on a disk of 0.1 ms. Median of 60 | Before | After |
|---|---|---|
| Blocks of 32 KiB | 3.0 ms | 0.44 ms |
| Values of 100 KiB | 4.5 ms | 1.3 ms |

A writer that declined to copy a block let its open block grow by half, so that later bounds could line up again. It did so even where the block was too small ever to be copied.
Joining small blocks thus made blocks of 46 KB in place of 31, and they were 30% of a store. It now stretches only for a block that it could have copied.
