# 75. Ranges without a majority held up calls to healthy ones

**How it showed.** With three nodes of six lost, writes to ranges that had a majority all along waited out their 10 s, through a client that also called the lost ranges.
Found by review.

**Cause.** All of a router's searches for a holder queued for one budget of retries, and the hopeless ones filled it.

**Fix.** A search that has lasted for longer than a failover has a budget of its own. And a call leaves the queue as soon as the router has heard of a new holder.
Letting searches bypass the budget had been tried in the review, and made thousands of writes fail.

**Cost.** With ranges lost, a client makes up to twice as many retries.

**Test.** `TestRangesWithAMajorityFailOverBesideThoseWithout`.
