# 133. A forwarded transaction skipped the limit on rows

**How it showed.** A node under 1 GiB served a transaction of 1,048,576 gets, though it refuses over 298,188. It made `TestTheMostRowsThroughEveryNodeAtOnceCommitWithinTheCap` fail now and then. Found by the run of the tests on two cores.

**Cause.** The limit was checked apart from the other checks, and one of three ways in left it out: a client's request for the node to pass on, when that node was the holder itself.

**Fix.** It is part of the one check that every way in makes.

**Test.** `TestTooManyRowsAreRefusedAlsoIfTheyAreForwardedToTheirHolder`.

**Cost.** A node that passes a transaction on applies its own limit too.
