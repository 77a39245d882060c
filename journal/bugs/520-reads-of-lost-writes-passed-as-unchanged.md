# 520. Reads of lost writes passed as unchanged

**How it showed.** A caller read a balance on the primary that no link had yet, and committed on the promoted standby with that read's timestamp. The commit passed, so half of a lost deposit was there.
A feed since that time and an import `--unchanged-since` it were accepted too. After `recover --keep-partial` the commit and the import passed as well.

**Cause.** All three take "no version after T" as proof that the caller saw the present state. That holds only if the range still has what was there at T.
A restore is safe, since its rows are newer than any earlier read. A standby and a recovered range keep their versions' timestamps, and only feeds asked about a recovery.

**Fix.** `State.MayLack` is the one question, for commits, refreshes, feeds, imports and their dry runs. It is true before a recovery, and between a standby's applied time and its promotion.
A promoted standby also refuses reads as of that period, which would let a scan or a transaction that began on the primary go on in another history. Conditions compare values, and a purge takes its time as an age, so neither needs it.

**Not chosen.**

| Option | Why not |
|---|---|
| Count a promotion as a recovery | That refuses all earlier times, so no feed could go on after a planned switch, and backups and imports would look for a loss |
| End the period at each range's own last step | Ranges end at different moments, so a feed that runs through the promotion could be refused its own time |
| No period if a head was expected | A head does not show that the primary's clients had stopped |

**Costs.** A promotion takes at least 250 ms, the clocks' greatest offset. After disks were put back, transactions that read those ranges run again for up to a second.

**Not covered.** Times that an old primary gives out after the promotion, and keys that the backup never had. Only the cluster's ID tells those apart.

**Tests.** `TestPromotedStandbyTrustsNoTimeThatItLeftWithThePrimary`, `TestStandbysOwnTimesStayGoodThroughItsPromotion`, `TestRecoveredRangeTrustsNoEarlierRead`.
