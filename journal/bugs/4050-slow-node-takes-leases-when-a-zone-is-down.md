# 4050. While a zone was down, a slow node counted as quick and took leases

**Found by** an independent tester.

**How it showed.** One of six nodes was slow, and another zone was killed. About 8 s later the slow node took its full share of the leases, and goodput fell to between 20 and 70%.

**Cause.** A symptom counted only if over half of all peers were quicker, the silent ones included. With three zones, a lost one is just half of a node's peers.

**Fix.** A node is compared with the peers that are in touch, for every symptom. To be named for relapses still takes two peers.

With the fix, the slow node kept no lease, and all 100,000 calls a second were answered, against 14,500 with the release.

**Tests.** `TestSlowNodeIsJudgedAmongThePeersThatAreInTouch`, `TestNodeThatKeepsCrashingIsSlowBesideALostZone` and `TestNoNodeIsSlowIfAllThatAreLeftAre`.

**Cost.** Of three nodes with one down, the quicker may get all leases. A slow link is still not found if its node is the only one left outside some zone, since that zone's nodes then measure the same link.
