# 1325. Two lost nodes that returned after `recover` served old data, and lost writes

**Found by** the tester of the operator's tools.

**How it showed.** One of three nodes was down. The two others were shut down cleanly, and the first was recovered without them. When they started while it was stopped, they served within seconds. All that they acknowledged was later set aside.

**Cause.** Each had named the other as its voucher, and each passed the other's restart. So neither was in doubt, and they elected without the third. After crashes they would have waited for it.

**Fix.** They cannot know of the recovery, but they can know whether one was possible: it needs every node to be stopped. So a voucher ends a store's doubt only if it has itself stayed up since it was named.
The two now wait for the third, and learn of the recovery from it.

**Cost.** If all nodes are shut down beside a dead one, its ranges wait afterwards for that node or for `node abandon`, as after a power cut. So can those of a node whose voucher restarted while it was down.

**Still open.** If every replica of a range was named as lost and all of them return, that range lacks nobody. Nor has a node restarted that was only cut off. Both serve the old history until they meet a survivor.
Awaiting every member after a stop would close the first, but one missing node would then stop ranges that have no replica on it.

**Tests.** `TestLostNodesThatReturnTogetherWaitForTheSurvivor`, `TestWhoVouchesForARestart`. `TestRangeWhoseNodesWereAllGivenUpServesNothingWhenTheyReturn` is expected to fail.
