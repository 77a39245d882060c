# 190. `too_old` exited with 1

**How it showed.** An independent review found in the code that `too_old` got the exit code that says that nothing was applied, though P4.3 says that it may have been.

**Cause.** `exitCode` knew only `outcome_unknown` as doubt. `txn status` meets `too_old` for an old or foreign ID. `put`, `delete`, `txn` and `revert` meet it if their time is behind a range's horizon, as in bugs 61 and 66.
There the router turns it into `outcome_unknown` once a copy has gone unanswered, so no write is known to have applied and exited with 1.

**Fix.** `too_old` exits with 4, from every command.

**Test.** `TestOutcomeThatIsNoLongerKnownIsNotReportedAsFailed`, through `txn status`.

**Cost.** A script sees 4 where it saw 1.
