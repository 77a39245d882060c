# 772. A whole recovery that undid a restore lost the outcomes under own IDs

**How it showed.** Two payments under own IDs were followed by a restore of all keys. A recovery's revert to before that restore brought their writes back. Both repeats then applied again.

**Cause.** Such a restore replaces all outcomes. The revert only removed the outcomes after its time, restored ones among them, and brought none back.

**Fix.** Outcomes are reverted like any other rows, so `--whole` needs their history too. One of over 1 MiB cannot be written again, and its range then answers `unknown`.

**Test.** `TestRevertOfARestoreBringsItsOutcomesBack`.
