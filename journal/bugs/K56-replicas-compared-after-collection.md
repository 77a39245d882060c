# K56. The simulator compared replicas only after collecting them

**Found by** a reading of the [changed tests](test-changes.md).

**What could pass.** A collection that removed a readable version from every replica, and with it a difference between them.

**Fix.** The check sums up what reads would return from each part of a range, before and after it collects that. The two must be equal. Seeds 1 to 150 pass.

**Limit.** Replicas may still differ in versions that no read can reach. Each store's compactions drop those in their own time, so the first comparison, of all bytes, would be wrong today.

## The simulator's operator

It had stopped collecting own IDs after two seeds failed, since it ignored what backups hold. It collects them again, up to a second ago or to the backups' hold, as the real collector reads that.
It now does so beside a standby too.
