# 4060. The loss of a zone that has most nodes stops all keys (open)

**Found by** an independent tester.

**How it showed.** Five nodes lay in zones a, a, a, b and c, and zone a was lost. Every range kept its majority, but no key was served. New nodes could not join, `node decommission` asked for new nodes, `node abandon` asked for a decommission, and `recover run` found nothing to recover. Only `recover apply --lost-are-off` helped. `status` had not warned of that zone.

**Cause.** A node serves, and admits new nodes, only with recent news of half of the members. Nothing can change the count of members without that: a decommission needs heirs, and an abandonment needs a range that waits.

**Why it is open.** The fix changes the rule that keeps two histories from serving, and needs long runs of faults. `node abandon` could end a silent member's life while every range has its majority, and `status` could name a zone that has most members.

**Test.** `TestClusterGoesOnAfterItsLargestZoneIsLost` is expected to fail.
