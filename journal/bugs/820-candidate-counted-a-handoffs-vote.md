# 820. A candidate counted a handoff's vote, and overwrote a committed entry

**How it showed.** A review suspected it, and a directed test then committed two entries at one index. It was in no release.

**Cause.** A leader votes for its successor without comparing their logs. The successor does that, when it gets the order. Elections without a Raft node added a second way
into the successor's role: a partner's promise. A replica whose promise was late, and which had missed the leader's last entries and the order, counted that vote and led with a shorter log.

**Fix.** Only a replica that has taken the order counts the vote that comes with it.

**Test.** `TestASteadyCandidateDoesNotCountAHandoffsVote`.
