# 3020. False alarms used up the inquiries that a fault needed

**Fixed.** It cost time only.

**Found by** the main job, in which four of six runs had commits of 0.5 to 1.7 s at the cut. On simulated time, 96 such cuts had none over 0.2 s. A small job on four shared cores then cut a node off every six seconds, and noted each look at a late request. Seven of its ten cuts had the waits.

**Cause.** A commit that a holder has taken just as it fails stays there until its router has [inquired](../decisions/leaving-a-silent-node.md) after its range. A busy node often answers a ping late, and those inquiries kept the router's false alarms at zero. The same limit then refused all inquiries about a node that was really cut off or paused. The commit waited until some other call had its range fail over.

**Fix.** Each sign has its own false alarms: a slow request, a late ping, a ping that is 25 ms later still, and a node that names no holder for its own range.

**Also fixed (3021).** A router did not look at a request that it had sent to a follower, as it does amid a handoff. A frozen follower kept a client's call for 0.4 s. It now gives it up at the third sign.

**Tests.** `TestCommitLeavesAFailedNodeAfterManyFalseAlarms` takes 0.1 s, and took 0.4 s for a pause and 1.2 s for a cut. `TestClientLeavesAFollowerThatAnswersNoPing`.
