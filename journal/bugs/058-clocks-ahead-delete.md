# Bugs 58 and 61: clocks that were ahead deleted backups, history and outcomes

**Seen as** a schedule with `--keep 30d` that expired everything while all clocks were ahead for two minutes, and all history collected (58). And as `too_old` for every
write at a node that had been cut off with its clock ahead, which its snapshots passed on (61). Found by review.

**Cause.** Expiry, collection, the end of a chain's hold and the retirement of jobs went by one reading of a clock. The outcomes' horizon took the lowest of an hour's,
but a node that hears nobody is never told that its clock is wrong.

**Fix.** All five go by `hlc.Clock.Steady` (T4): the lowest reading over the age in question, or an hour at most, of the time that the clocks agree on (T3).
Readings are carried forward on the monotonic clock, so with right clocks nothing is kept longer than before.

Left as they are, since they delete nothing that a restore or a read needs: the lapse of a job's claim or of a held import, and the hour for which links outlast their join.

**Cost.** A node collects and expires nothing in its first hour, unless `history` or `--keep` is shorter. The last run's readings would shorten that, but may have been wrong too.

**Tests.** `TestClocksAheadExpireNoBackup`, `TestClocksAheadCollectNoHistory`, `TestOneClockAheadWhileCutOffExpiresNoOutcome`, `TestOnlyAJumpThatLastsMakesAnythingOld`.
