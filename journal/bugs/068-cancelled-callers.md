# 68. Callers that cancelled took a hot key down for good

**How it showed.** Callers of one key cancelled any call that took 700 ms, as an HTTP server does when its client hangs up. After two slow
seconds the key took no commit any more, also from a new process.

**Cause.** The unlock was sent under the cancelled context, so it never left. Each dead waiter then got the lock for 100 ms, oldest first, which
made the next callers cancel too. An unlock alone would not have helped: it woke the waiting read, which queued again.

**Fix.** The client sends that unlock in the background, and marks it as from a caller that has gone. The holder remembers such owners for a few seconds,
and gives their reads no lock, whether they wait already or come after the unlock. It costs a request for each lock of a cancelled call.
Both the client and the node need the fix.

**Tests.** `TestKeyRecoversFromCallersThatCancel`, `TestDepartedCallersGetNoLock`.
