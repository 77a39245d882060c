# 256. A backup right after `recover` can list an aborted import as `partial` (open)

**How it showed.** Found by an independent tester of bug 241, in two runs of two. The job also said that it had committed, with exit code 4, though the same URL listed the abort. No row came back. With the first backup 20 s later, it was aborted.

**Cause.** By reading: `confirmRunning` does not ask the backups.

**Left to try.** Ask them there. No fix has been tried, and it has no test. The README's known issues name it.
