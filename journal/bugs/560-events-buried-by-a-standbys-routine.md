# 560. A standby's routine buried the events

**How it showed.** A planned switch, done from the runbook. One `standby promote` was five orders, and the schedule of 5 s that a standby needs made two events for each link, which is over 30,000 a day.
The order that set it read `every=5000000000`.

**Cause.** The client repeats its order until the promotion is done, and each call was recorded. Jobs were taken to be rare.

**Fix.** A node records such a call once. One URL's backup jobs are counted after the first five, apart for each outcome. Durations are printed as such.

**Limit.** A promotion is still one event for each node that was asked.

**Tests.** `TestPolledOrderIsOneEvent`, `TestFrequentBackupsAreCounted`.
