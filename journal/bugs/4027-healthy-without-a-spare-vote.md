# 4027. `status` was healthy while ranges could not lose a node

**Found by** an independent tester, who replaced two disks as the manual says while ranges shrank from five voters to three. Over 30 of 600 ranges lost their majority for good.

**Cause.** `status` held a range's live voters against the number that it should have, and never against those that it had. Four voters, of which one was a replaced disk, passed for the three that were wanted.

**Fix.** Any voter that is not live is a problem, in either half of a change of voters. `under_replicated_ranges` and the metric of the repair's backlog use the same function.

**Test.** `TestVoterOfAnEarlierLifeIsAProblemBesideEnoughOthers`.

**Cost.** A range of five voters that should have three could spare a second one, and is reported all the same. So `status` can stay unhealthy until that range has shed the voter that is gone.
