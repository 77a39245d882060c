# Bug 22: an expiry deleted the newest link

Found by review.

**Seen as** `latest` going back to when a full backup began. A link had been added to the old chain during that backup, the new
chain got no further link, and an expiry deleted the old one. A schedule with `--keep` did so by itself once its backups kept failing.

**Cause.** The highest chain was taken for the latest. Bugs 26, 27, 32 and 37 have the same root.

**Fix.** `chain/latest.go` says in one place where each chain ends, lost links included. A chain's heirs must end no sooner than it does.
The old chain thus stays until the new one has a link past it.

**Tests.** `TestExpiryKeepsTheLatestLinkThoughItIsInTheOlderChain`, `TestScheduleKeepsTheLatestLinkThoughItIsInTheOlderChain`.
