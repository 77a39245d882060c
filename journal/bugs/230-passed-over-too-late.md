# 230. Commits that could have been refused ended with an unknown outcome

**How it showed.** On a healthy cluster, 100 callers with deadlines of 0.2, 1 and 10 s committed to the same keys across ranges. About half of the hasty calls ended with `outcome_unknown`, and the rest with `overloaded`.

**Cause.** [A commit is passed over](126-deadlines-across-ranges.md) when it is tried and its time is nearly up, but nothing woke it for that. With equal deadlines it reaches the head of the queue in time. Behind patient callers it slept until its own had left.

**Fix.** It is also woken when the rule comes to apply. In five such shapes, about 300 unknown outcomes each became none.

**Not changed.** A write in one range that waits for a lock is never refused, since it may get the lock up to its last moment and then needs only one round. If its deadline comes first, its outcome is unknown, as with any commit that goes unanswered: 295 of 633 hasty calls beside `Update`s of their key.
To refuse it would widen the exception to P10 of [bug 193](193-failed-before-its-deadline.md). Nor are hasty callers served sooner: the oldest goes first.

**Cost.** One more try of a commit that has used over half its time. It is refused even if the queue would have cleared in its last two turns.

**Test.** `TestCommitsThatCannotGetTheirTurnInTimeAreRefusedInTime`.
