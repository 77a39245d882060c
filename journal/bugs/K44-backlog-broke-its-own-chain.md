# K44. Replays waited two or three times as long as a failover

**Found by** a test, as [bug 344](344-replays-lengthen-a-backlog.md), which left it untraced. **Open** in part.

**How it showed.** Transactions read a hot key and another, and write a third range, whose holder is lost for under 2 s. At two thirds of the key's capacity, the slowest waited 5.9 and 6.4 s in the simulator.

**Cause.** A log of every run showed conflicts for seconds after the failover. The backlog made the commit queue over a second long, and a call is sent back after a second.
In the round trip until it returned, the next commit passed it. But that one had read its write, so all those behind failed, and the queue stayed long.

**Fix.** A commit on which others may have built keeps its place for 100 ms while its call is away. The slowest then waited 2.6 to 3.8 s, in ten runs.

**Cost.** A client that dies while its commits have queued for a second holds up that key for 100 ms more.

**Left.** The commits that waited for the lost range all conflict when it returns. Their replays join the queue at once, in each client's batches and not by age. So the oldest may wait for the whole backlog.
To order them would take a turn at the lock for each, which is the rate without replays, and under half of this one.

**Tests.** `TestChainOutlastsTheSendingBackOfALink`. `TestReplaysWaitLittleLongerThanTheFailover` passes since [permits](../decisions/permits.md), which leave no such backlog. The order of replays is as it was.
