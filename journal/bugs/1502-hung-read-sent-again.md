# Bug 1502: a standby whose storage hung had no problem for 211 s

**Seen as** only a note in `status`, and a promotion that waited as long. Found by the tester of the fix for [bug 1347](1347-stalled-standby-healthy.md).

**Cause.** When a used connection failed before any answer, net/http sent the read again on the next idle one, for 30 s each.

**Fix.** An answer must begin within 25 s, which is a failure that net/http does not repeat. One failure after a silence is now a problem in `status`.

**Left.** A try makes three attempts of two requests each, so a promotion over storage that hangs is refused only after about 150 s, and a real run took 151 s. That is open: `TestStandbyWhoseStorageHangsRefusesItsPromotionSoon` is expected to fail.

**Cost.** Storage has 5 s less to begin an answer.

**Tests.** `TestReadThatHangsIsNotSilentlySentAgain`, `TestOneFailureIsShownOnlyAfterASilence`.
