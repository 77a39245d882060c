# 2305. A release during an outage leaves a standby no note

**How it showed.** By reading, and then in a test. `backup release` is how an operator says that a storage is gone for good, so it succeeds though it cannot leave its note there.
If the storage returns, a standby of that URL takes the primary's silence for its death, and reports a fence that nobody looks for.

**Not fixed.** The standby has the same files as after the primary's loss. The primary could go on looking at such a URL, but would then call a dead address for ever, and wait 3 s for it at each start.
It is an assumption of the guarantees.

**Test.** `TestStandbyOfAURLThatWasReleasedInAnOutageDoesNotTakeOver`, which is expected to fail.
