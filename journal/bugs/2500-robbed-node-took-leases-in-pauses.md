# 2500. A robbed node took leases again whenever traffic paused

**How it showed.** On 30 machines, a node whose host took 60% of its time called itself well after each run, while it was far behind in applying its logs.
It was handed two leases as the next run began, and [their ranges were away for 100 s](../measurements/where-the-time-goes.md#hard-cases).

**Cause.** Stolen time is excused in a node that uses twice its peers' CPU, since its leases would make any node as slow. This one held none. It was working off its backlog while the others idled.

**Fix.** Once a node is slow, nothing excuses stolen time. That it kept leases which it could not serve is bug 2400.

**Test.** `TestRobbedNodeStaysSlowWhileTrafficPauses`.
