# 3040. Callers that wait for their answers fell into step, at a third of their rate

**Found by** counting a router's holds in each 200 ms of `bench callers`. Sixteen callers went at 20,000 requests/s for seconds, and at 60,000 in between. No answer was wrong.

**Cause.** A router holds a batch until it is as large as the last, and [gave that up](../decisions/rounds.md#waits) for callers that wait. But it judged only the holds that ran out.
Once one batch had all sixteen callers, each hold ended when the slowest came back, which was the one in a commit. None ran out, so none was judged.

**Fix.** `pace.Holds` [compares the rate with holds and without](../decisions/phases.md#callers-that-wait).

**Test.** `TestOnlyIndependentCallersAreHeldForACrowd`, with callers that fill each batch. The old code made 3,647 calls where it wants 14,769.
