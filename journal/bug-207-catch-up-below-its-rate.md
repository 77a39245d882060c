# 207. Followers caught up a fifth slower than stated, and a test failed now and then

**How it showed.** `TestAStoreThatReturnsCatchesUpARangeAtATime` failed in a run of CI: eight ranges began over 0.39 s, where it allows 0.18 to 0.38.

**Cause.** The limiter held one large range's worth of entries, which accrues in 41 ms, and ranges ask at ticks of 25 ms. So each waited 50 ms, and the rest was dropped.
In 480 runs the test measured 0.34 to 0.37 s, so one late tick failed it.

**Fix.** The limiter holds a tick's worth more. The test is unchanged, and measured 0.24 to 0.28 s in 359 runs of 360. The other measured 0.03 s, for a cause that was not found.

**Cost.** A store may begin to resend 3,300 entries at once, not 2,050.
