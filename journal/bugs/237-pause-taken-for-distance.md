# 237. A second pause of a node made a failover take over 3 s

**How it showed.** Found by an independent trial of [the fix of bug 209](209-far-client.md), which caused it. Within 20 s of a first pause, a transaction waited 3.2 to 3.6 s for the second, against 2.4 s before.

**Cause.** The first pause passed for a round trip of 1.2 s, which an unused link kept until its next ping. The client and then its coordinator each waited that much longer.

**Fix.** Only clients allow for distance, by at most a second, and such a link pings again after 1.4 s.

**Cost.** An idle client that is far away pings every 1.4 s. A node that fails again within that time is given up by clients after 1.4 s, not 0.4.

**Test.** `TestUnusedLinkSoonForgetsAPause`.
