# 55. Four smaller faults of the guards

Found by review.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A body of under 16 KiB that stalled stayed open | Only bodies that were charged had a time limit | All have | `TestSmallBodyThatStallsIsGivenUp` |
| A foreign certificate gave "broken pipe" | The node closed a socket with bytes unread, which lost its alert | It reads on for a second | `TestCertificateOfAnotherAuthorityIsNamedAsTheCause` |
| `--csv` printed `a;=1+1` bare | See [bug 90](090-small-file-faults.md) | | |
| By reading, the blob server could mark a directory that had been made again as synced | It read the counts after opening it | It reads them first | None: the window lies between two lines, and was never seen |

**Cost.** None.
