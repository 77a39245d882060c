# 2963. A scan that spanned `recover run` could mix two states

**Found by** reading which of a stop's effects a [recovery while the rest serves](../decisions/recovery-while-running.md) does not have. No release had it.

**Cause.** Only the end of a run ended a scan of the present. So a scan gave some rows of a transaction that was then lost, and the older values of its other rows, with no error.

**Fix.** A recovered range refuses more of a scan that began at an earlier present, as it does for a transaction. A standby's scans go on.

**Test.** `TestScanDoesNotGoOnInARecoveredRange`.
