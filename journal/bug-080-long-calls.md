# 80. Long calls that were never traced (partly open)

Found by the reviews of `patterns`, `transactions` and `ageing` before this round, and in the run of two terabytes.

| Seen | Now |
|---|---|
| Only 128 keys kept a place in the commit queue | Fixed with [bug 74](bug-074-large-commit-beside-locks.md) |
| 20 s with no commit beside promised imports, with the CPU full | Not reproduced. The test of shapes runs imports and splits beside its callers, and 180 shapes ended within their bounds. Its cores are free, though |
| Hot keys that wait for minutes in a starved cluster | Not run again. [Bugs 70 to 73](bug-070-oldest-goes-first.md) may have been the cause |
| Waits of 6.9 s during an abort among two terabytes | Not traced |
| One import that failed with `conflict`, on changed code amid a restart | Not traced |
