# 1320. One outdated survey made two ranges of the same keys

**Found by** the tester of the operator's tools.

**How it showed.** One survivor was given another's survey from an earlier drill. Its plan made an empty range of keys that the other had gained since. Both ranges served, and the empty one could replace the full one.

**Cause.** `apply` could check only its own store's survey, and changed the store at once. Nothing compared the plans.

**Fix (R21).** A plan has an ID, a hash of the surveys, the lost nodes and the choice. `apply` only stores the store's share. The nodes carry their shares out at their start, once all have shown the same ID.
See [the decision](../decisions/lost-majority.md#one-plan).

**Cost.** All survivors must start before any serves. Surveys have a new format, and the last release refuses a store that has a share.

**Tests.** `TestPlanFromAnOutdatedSurveyChangesNothing`, `TestShareThatIsInterruptedAtEachStepIsFinished`.
