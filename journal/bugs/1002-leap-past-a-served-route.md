# 1002. A range that had gone back could leap past a route that was still served

**How it showed.** By reading, and then staged. No release had such leaps ([961](961-lost-routes-hid-a-range.md)).

A range leaps only if the later route's majority cannot be up, and took each store in its own descriptor for one that lacks that route's replica. But repair names a store as a learner before any copy,
and a store that has the later replica refuses the copy. So the first step of a repair allowed the leap, after which the replicas with the later writes would count as leftovers.

**Fix.** A learner's store counts as one that may serve the later route.

**Test.** `TestRangeLeapsPastNoRouteThatItsLearnersStoreMayServe`.
