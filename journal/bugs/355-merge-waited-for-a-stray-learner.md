# 355. A merge waited 5 s in a healthy cluster

**How it showed.** One `Merge` of a recorded run used up its deadline. The simulator brought that back in 2 of 18 seeds, with three callers that merge and split while leases and replicas move.

**Cause.** A range split while it had a learner, so both halves had one. The request for the change went on with one half. The other kept its learner for 5 s in case the caller came back, and until then could not merge, move or be repaired.

**Fix.** A learner that has caught up goes after 500 ms without a request, since one that was wanted would be a voter by then. One that is still being copied keeps its 5 s. In 16 seeds, no merge then took 1.2 s.

**Test.** `TestLearnerThatASplitLeavesBehindGoesSoon`.
