# K45. A node that was short of CPU kept its leases

**Found by** a run on the fleet. This is [bug 1230](1230-robbed-node-beside-idle-peers.md), which has the cause, the fix and the test.
