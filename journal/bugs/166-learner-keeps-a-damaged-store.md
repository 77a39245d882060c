# 166. A learner and a damaged store waited for each other

**How it showed.** Found by the simulator, in seed 1,004,379. For a minute a damaged node logged that a range "is changing its replicas", and the cluster stayed unhealthy. It healed once the damage was taken away.

**Cause,** by reading, since 16 repeats of the seed passed. A holder drops a learner only once every live voter has applied the present descriptor, and the damaged node had stopped applying.
That node gave up its store only once none of its ranges had a learner.

**Fix.** Only a joint configuration keeps a damaged store, and leaving one waits for no follower. A learner has no vote, and one could always have been added just after the check.

**Test.** `TestLearnerDoesNotKeepADamagedVoter` has the decision alone.
