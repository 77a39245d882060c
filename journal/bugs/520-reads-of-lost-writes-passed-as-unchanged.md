# 520. Reads of lost writes passed as unchanged

**How it showed.** A caller read a balance on the primary that no link had yet, and committed on the promoted standby with that read's timestamp. The commit passed, so half of a lost deposit was there.
A feed since that time and an import `--unchanged-since` it were accepted too. After `recover --keep-partial` the commit and the import passed as well.

**Cause.** All three take "no version after T" as proof that the caller saw the present state. That holds only if the range still has what was there at T.
A restore is safe, since its rows are newer than any earlier read. A standby and a recovered range keep their versions' timestamps, and only feeds asked about a recovery.

**Fix.** All of them ask `State.MayLack`, and a promoted standby refuses reads as of the period that it lacks. See [the decision](../decisions/standby.md#the-lost-period).

**Tests.** `TestPromotedStandbyTrustsNoTimeThatItLeftWithThePrimary`, `TestStandbysOwnTimesStayGoodThroughItsPromotion`, `TestRecoveredRangeTrustsNoEarlierRead`.
