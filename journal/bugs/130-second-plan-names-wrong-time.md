# Bug 130: a second plan of `recover` named a time at which transactions were not whole

Found by an independent trial of the fix of bug 39.

**Seen as.** `apply` was done on one survivor and refused on the other, so all were surveyed again, as the error says. As of the new plan's time, keys that were only ever
written together differed, and `revert --to` left them so. The new plan also left out the ranges, keys and imports that the first had named.

**Cause.** A plan looked only at its own changes. A range that has been rescued can serve and has a new floor, so it looks sound.

**Fix.** Before its first change, `apply` stores what the plan admits in `data/loss`. Surveys carry that, and a later plan admits it too. It is ignored once no surveyed
replica counts on a store of that loss or still has the generation that the rescue gave it, so that an unrelated recovery does not name an old time.

**Cost.** One new file, and an optional field in a survey. A second loss before the first one's replicas are replaced gets the first one's time, which is true but early.

**Test.** `TestALaterPlanAdmitsTheSameLossUntilTheClusterIsOverIt`.
