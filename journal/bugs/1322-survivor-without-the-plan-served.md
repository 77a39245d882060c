# 1322. A survivor that missed `apply --whole` served during the revert

**Found by** the tester of the operator's tools.

**How it showed.** `apply` was forgotten on one of three survivors. That node acknowledged writes while another reverted, and the revert undid them.

**Cause.** Only a node's own store told it to keep clients away.

**Fix (R21).** No survivor runs its store, and so none reverts, until all have the plan ([1320](1320-outdated-survey-made-two-ranges.md)). Those that wait tell every node which stores were surveyed. One of those that runs without the plan exits, and says what to do.

**Limit.** Survivors without the plan that start before any other cannot know of it. What they serve is the old history, which nothing reverts, since their surveys are then out of date.

**Test.** `TestSurvivorThatWasGivenNoPlanStops`.
