# K59. A wait in the standby's fault test could fail unnoticed

**Found by** a reading of the [changed tests](test-changes.md).

**What could pass.** `TestStandbyShowsOnlyThePrimarysStatesUnderFaults` dropped the result of its first wait for health after the promotion's faults. The standby thus had twice the time.

**Fix.** That wait must succeed. The test passed on 24 new seeds of 24.

**Left.** Its operator still abandons a node during the promotion, but only one whose disk the test has emptied and that `status` names. Ranges must wait for that (P9).
