# 541. The simulator took garbage in a merged range for a difference between replicas

**How it showed.** Once in 113 runs, `TestStandbyShowsOnlyThePrimarysStatesUnderFaults` found six more versions on one replica of a merged range. All lay in the part with the later horizon, and were older than that.

**Cause.** The check collected the whole range at its earliest horizon. Compactions before the merge may rightly have dropped garbage up to each half's own.

**Fix.** The check collects each part at its own horizon. The product is unchanged: `range check` compares from the latest horizon, so it raises no false alarm. Nor does it compare the deeper history.

**Limit.** The failed run did not repeat. Its log fits this cause, but does not show that three of the six versions had been superseded.

**Test.** `TestReplicasOfAMergedRangeDifferOnlyByWhatCanBeRead` failed in the same way before the fix. It also erases each readable version in turn, which the check must notice.
