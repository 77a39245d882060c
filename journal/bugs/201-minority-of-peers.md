# 201. A minority of wrong clocks was a majority of the stores that shared its ranges

**How it showed.** Seven nodes had five ranges. After a power cut the three replicas of one started first, with clocks 2 h ahead. They gave `now` 2 h in the future, and kept a bound there once all clocks were right. Found by an independent trial of the fixes of bugs 145 and 146.

**Cause.** Clocks were compared only in heartbeats, which pass between stores that share ranges. With few ranges, three nodes are all that they know.

**Fix.** A store with fewer than eleven peers makes up the number with witnesses: other members, taken from a ring so that each is asked about as often as it asks. A witness counts like a peer in T1 to T3, heard or not. It is asked by a call of its own, `Clocks.Read`, from cluster version 4 on.
Heartbeats were ruled out by reading: they would have let a witness accept or refuse a disk (R4), which decides far more than the time.

So that nobody waits for a node long dead, a silent witness stops counting, durably, after a minute beside a majority and after an hour beside fewer. Neither happens while the store's own clock is in question. `node abandon` is now allowed while a node with replicas waits for clocks; it was refused unless a range awaited the node's check.
A clock over 10 s behind the majority no longer passes itself on as confirmed, since a store that started by it would have waited 10 s for the right time.

**Test.** `TestThreeClocksAheadOfSevenThatShareRangesWithNoOtherLeaveNothingBehind`, and the others in `test/sim/witness_test.go` and `clustertime`.

**Cost.** Nodes that all restart while half of the members that they compare with have only just gone wait for those, even if they share no range with them: that is this bug's very picture.
Fourteen idle nodes with almost no ranges, so with nine to eleven witnesses each, took 2.3% of a core each against 1.9% (one run on a loaded machine). A store with eleven peers pays nothing. Large clusters were not measured again.
One new call, and one new field in the liveness note.

**Limit.** The sample is bounded, and in a cluster of over 14 a minority could outvote it. That is [bug 213](213-a-minority-outvoted-a-sample.md).
