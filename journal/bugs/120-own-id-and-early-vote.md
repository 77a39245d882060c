# 120. A conflict under a caller's own ID might not have been final

**How it showed.** It never did. An independent review of the core suspected it, and reading confirms it; the whole sequence was not reproduced.

**Cause.** A part that only reads votes before it is durable. If its holder is lost, a write can land just above the vote's limit, and a later call under the same ID then
conflicts. An anchor whose clock is behind could still commit the first call's delayed copy below that limit. That is serializable, but the caller has been told that none can commit.

**Fix.** A part with reads under a caller's own ID votes only once it is durable, which costs such a transaction up to one round of replication.

**Test.** `TestReadsUnderAnOwnIDGetNoEarlyVote`.
