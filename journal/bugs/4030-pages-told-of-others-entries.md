# 4030. A limited certificate could work out others' indexed values

**Found by** an independent tester.

**How it showed.** In a shared index, 308 lookups gave a tenant five exact prices of another's rows. It searched for the bound at which its answer gained a `next`.

**Cause.** A page that had a row ended after 4,096 entries, and others' entries counted.

**Fix.** Such a caller's page ends only when it is full or has the last row. See [the decision](../decisions/indexes.md#shared-indexes).

**Test.** `TestLimitedCallersPagesAreTheSameWhateverOthersHave`.

**Cost.** After each 4,096 entries that a page has passed, the node scans up to a page of the caller's own rows.
