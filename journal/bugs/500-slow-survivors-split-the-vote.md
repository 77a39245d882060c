# 500. Slow survivors split the vote

**How it showed.** `TestImportsKeysServeWithinThreeSecondsOfItsNodesLoss` failed in 3 of 20 runs, with waits of up to 3.7 s. A bisection led to the rule for slow nodes: the test's nodes keep failing, so most are on probation.

**Cause.** A slow node and a range's last leader both took the same last place in the order of campaigns. Two such survivors campaigned at the same moment, and again after each backoff.

**Fix.** No two survivors share a place. A slow node comes after the last leader, slow nodes keep their usual order among themselves, and a sound one waits for none of them.
In 40 runs of 24 losses the longest wait was 2.57 s.

**Wrong guess.** Ordering only the slow among themselves made long waits rarer, and left the tie with the last leader.

**Test.** `TestSlowSurvivorsDoNotSplitTheVote`.
