# 910. Gaps between syncs halved the rate of callers that wait

**How it showed.** Sixteen callers of `bench payments` now and then got half their rate for a whole run. In all other runs they lost a tenth of their first second.

**Cause.** `pace.Governor` keeps the gaps unless they cost a fifth of the rate in the 200 ms before.

- If the load began or paused during those 200 ms, that sample was too low. Gaps that halved the rate then seemed harmless, and stayed for 4 s.
- A trial that had plainly failed still ran for 200 ms.
- Each node tried going without gaps at its own time, and one alone gains little. With gaps forced on three, two, one and no nodes of the simulator, transfers made 1,217, 1,554, 2,170 and 2,993 commits a second.
  The first step is close to the fifth that counts as harmless. We did not see a cluster stay there, but three governors do in a test.

**Fix.** A trial follows only a sample in which the load has neither risen nor fallen sharply. Our first fix missed the pause, which halved one shape of the benchmark after the audit of another.
A trial ends after 30 ms if over a third of the rate is gone, unless gaps have passed their last one. Samples and verdicts end by the wall clock, so the nodes go without gaps together.

**Result.** In the simulator, sixteen callers' first second went from 2,568–2,731 transfers to 2,914–3,054, in twelve runs each. Independent arrivals get their gaps 200 ms later after a rise in load.

**Tests.** `TestCallersThatWaitLoseLittleWheneverTheyBegin`, `TestCallersThatWaitLoseLittleAfterAPause`, `TestNodesGiveUpTheirGapsTogether`, `TestClockThatGoesBackProlongsNoVerdict`.
