# 2305. A release during an outage leaves a standby no note

**How it showed.** By reading, and then in a test. `backup release` is how an operator says that a storage is gone for good, so it succeeds though it cannot leave its note there.
If the storage returns, a standby of that URL takes the primary's silence for its death, and reports a fence that nobody looks for.

**Fix.** The note is left first, and a release that cannot leave it is refused. `--no-standby` is the operator's word that there is nobody to tell, which no program could check without the storage.

**Not chosen.** The primary could go on looking at such a URL. It would then call a dead address for ever, and wait 3 s for it at each start.

**Test.** `TestStandbyOfAURLThatWasReleasedInAnOutageDoesNotTakeOver`. `TestAbortOutlastsAllDisksBeingPutBack` now releases its unreadable URL with that word.
