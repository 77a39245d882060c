# 218. A lock ended at the deadline of the call that took it, whatever renewed it

**How it showed.** Found by an independent trial. Over gRPC, with a deadline of 1 s on each call and 1.5 s of work, 15 runs of 15 conflicted though every renewal succeeded. So did a TypeScript `update` that worked for longer than the gateway's 30 s.

**Cause.** A lock never outlasts its caller's deadline, which the holder took from the call that locked. In Go that is the transaction's. With [`Lock`](188-typescript-update-starves.md) it is only that call's.

**Fix.** A renewal puts the deadline off to its own, and never brings it forward. A lock that is not renewed still ends at the first.

**Test.** `TestRenewedLockOutlastsTheCallThatTookIt`, for a key and a page. The scene "long run" in `test/clients` also fails without the fix: its gateway gives a call for locks 2 s.
