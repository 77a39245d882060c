# 773. A follower of an idle range could not be compared

**How it showed.** After 200 s of faults on six nodes, `range check` failed on a healthy, idle cluster: one node gave no answer in 20 s. It happened once, and that run's stores were not kept.
So the cause below gives the same symptom in a test, but is not proved to be that run's.

**Cause.** A leader says once that its last entry is committed, and nobody acknowledges that. A follower that misses the word has the entry, so it counts as current, but does not apply it until the next write.
A comparison waits for it to apply. Nothing was lost, since a follower serves no read.

**Fix.** The holder repeats the word whenever it begins a comparison. To have every such word acknowledged would cost a message for each write to a quiet range.

**Test.** `TestFollowerThatMissedTheLastCommitCanBeCompared`.
