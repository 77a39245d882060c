# 305. Ordinary slow readers ended a capped node

**How it showed.** 900 runs of `waybill get` each fetched 1 MB at 100 KB/s. A node capped at 1 GiB died in about 6 s. With fewer, clients that read steadily were closed and asked again.

**Cause.** Every stream could take one answer, of any size, however full the budget was. The bound on stalled streams counted streams and not bytes, and only after a second.

**Fix.** A read's answer is kept only if [its connection's account](../decisions/accounts.md) has room. Otherwise it is dropped, and read again once there is some. A caller that keeps reading is not closed.

**Test.** `TestSteadySlowReadersWaitForRoomAndAreAnsweredOnce`.

**A later doubt.** That case once failed in five runs, and its output was not kept. It was run six more times, with 900 handles in one process, each behind a link of 100 KB/s.
Every get was answered, and the node's resident memory peaked at 578 to 658 MiB. So the failure is neither reproduced nor explained.
