# 1932. TypeScript's `update` failed with `not_covered` when a clock stepped ahead

**Found by** the tester of the clients and interfaces, on a build whose clocks can be set.

**How it showed.** One node's clock stepped 0.6 s ahead, beside updates that read two ranges. In two runs, 66 and 23 of them failed with `not_covered`, though they named no time. Python's ran again.

**Cause.** The first read took the snapshot's time from the clock that was ahead, and the next range refused it. The client took that for the function's own error, checked the earlier reads, found them current, and threw it.

**Fix.** As in Go, a run whose read is refused with `not_covered` once its snapshot has a time counts as a conflict, whatever the function makes of the error. A refusal before that, as from a standby that is still loading, comes out at once.

**Test.** "a run whose snapshot a later read finds uncovered runs again", in `retry.test.ts`, for a function that throws the error and one that catches it.

**Cost.** An update whose later read is never covered tries until its time is up, and fails with `unavailable`, which quotes the refusal.
