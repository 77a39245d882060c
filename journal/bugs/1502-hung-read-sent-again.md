# Bug 1502: a standby whose storage hung had no problem for 211 s

**Seen as** only a note in `status`, and a promotion that waited as long. Found by the tester of the fix for [bug 1347](1347-stalled-standby-healthy.md).

**Cause.** When a used connection failed before any answer, net/http sent the read again on the next idle one, for 30 s each.

**Fix.** An answer must begin within 25 s, which is a failure that net/http does not repeat. One failure after a silence is now a problem in `status`.

That left 150 s, since a try made three attempts of two requests each. So a call that is no job's own is not repeated once a request has hung, a standby tries a task twice,
and `standby status` shows the job's last error without waiting for the end of the try.

**Not chosen.** Refusing a promotion after a mere silence. A large unit over a slow link is silent too, and the refusal would point to `--as-applied`, which loses rows.

**Cost.** Storage has 5 s less to begin an answer. A command that reads a backup fails after one request that hangs, not two.

**Tests.** `TestReadThatHangsIsNotSilentlySentAgain`, `TestOneFailureIsShownOnlyAfterASilence`, `TestCallThatHangsIsGivenUpAfterOneRequest`, `TestStandbyWhoseStorageHangsRefusesItsPromotionSoon`.
