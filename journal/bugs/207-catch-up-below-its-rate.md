# 207. Followers caught up a fifth slower than stated, and a test failed now and then

**How it showed.** `TestAStoreThatReturnsCatchesUpARangeAtATime` failed in a run of CI: eight ranges began over 0.39 s, where it allows 0.18 to 0.38.

**Cause.** The limiter held one large range's worth of entries, which accrues in 41 ms, and ranges ask at ticks of 25 ms. So each waited 50 ms, and the rest was dropped.
In 480 runs the test measured 0.34 to 0.37 s, so one late tick failed it.

**Fix.** The limiter holds a tick's worth more. The test then measured 0.24 to 0.28 s in 359 runs of 360.

**What failed.** The odd run was put aside with no cause found, and the same came again in CI, at 0.16 s. That was the test's own fault. It cut store 3 off in the instant of the last split,
and in 5 runs of 4,800 that store had not applied some of the splits. Traces showed the leader recalling it at the stated rate, but those ranges had to wait for their left neighbours or for copies, and began together.
The test now lets the splits arrive first. Its limits are unchanged. It measured 0.26 to 0.29 s in all of 10,444 runs, and fails with the rate raised a hundredfold.

**Cost.** A store may begin to resend 3,300 entries at once, not 2,050.
