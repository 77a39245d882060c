# 1325. Two lost nodes that returned after `recover` served old data, and lost writes

**Found by** the tester of the operator's tools.

**How it showed.** One of three nodes was down. The two others were shut down cleanly, and the first was recovered without them. When they started while it was stopped, they served within seconds. All that they acknowledged was later set aside.

**Cause.** Each had named the other as its voucher, and each passed the other's restart. So neither was in doubt, and they elected without the third. After crashes they would have waited for it.

**Fix.** They cannot know of the recovery, but they can know whether one was possible: it needs every node to be stopped. So a voucher ends a store's doubt only if it has itself stayed up since it was named.
The two now wait for the third, and learn of the recovery from it.

**Cost.** If all nodes are shut down beside a dead one, its ranges wait afterwards for that node or for `node abandon`, as after a power cut. The first rule also waited whenever the voucher had restarted ([1700](1700-voucher-that-restarted.md)).

**The rest.** If every replica of a range was named as lost and all of them return, that range lacks nobody. Nor has a node restarted that was only cut off. Both serve the old history until they meet a survivor.

No fix in those nodes is possible. Take two histories in which all nodes stop, and all but A return. In one A has died, and in the other it was recovered without them. Their disks, flags and clocks, and all that they hear, are the same.
In the first, a range whose own nodes are all back must serve ([1400](1400-missing-voucher-stops-ranges.md)). Awaiting a majority of the members would break that too, and not help when most were named as lost.

A client can know more than they do. A test showed one reading the old value after it had written the new one. So each list of members now has the stores that were given up, and the Go library ignores a list that lacks one which it has seen.
It then has no address for a lost store. It asks for a list every 10 s, and within 2 s while it misses a node.

That left the thin clients, and connections that had stayed open. So a node now gives the count of those stores as each stream begins, and in the header `waybill-given-up`.
Each client closes the streams that said less than another. TypeScript and plain callers hand the count back, and a node that is behind it refuses. The clients also check for themselves, since a lost node may run the old release.
TypeScript at first passed over the counts that it heard while it chose its cluster, as a tester found.

**Its cost.** If all disks go back to before a recovery, a program that saw it must make a new client.

**The rest.** A client that has heard only from the lost nodes cannot know. Bug [2105](2105-lost-nodes-served-on.md) makes those stop.

**Tests.** `TestLostNodesThatReturnTogetherWaitForTheSurvivor`, `TestWhoVouchesForARestart`, `TestClientThatKnowsOfARecoveryUsesNoLostNode`, `TestClientThatHasSeenARecoveryLeavesTheLostNodes`, `TestNodeRefusesACallerThatHasSeenALaterRecovery`.
