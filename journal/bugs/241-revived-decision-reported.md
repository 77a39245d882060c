# 241. After `recover`, an aborted import was reported as committed

**How it showed.** Found by an independent trial of the fix of [bug 219](219-recover-revives-a-decision.md). No aborted row showed.

| Seen as | Cause | Now |
|---|---|---|
| The job succeeded, with none of its rows | Its only range had forgotten the abort. Only ranges that still waited counted as lost | Those that have forgotten count too, so the job ends with `outcome_unknown`. If a backup lists the abort, it is aborted |
| A link listed it as `committed` | The backup read the status table before the job was adopted | A backup first confirms the decisions of unfinished jobs |

**Cost.** Each link asks one more range. Once the cluster's own tables have lost history, it also reads each unfinished job's entry.

**Tests.** `TestRevivedDecisionIsNoSuccessWhereItsRangeHasForgotten`, `TestLinkListsNoRevivedDecision`.
