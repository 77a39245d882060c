# Why a commit across ranges keeps its two rounds

## The problem

A commit with two parts takes five log entries, and two rounds of replication before its answer. One caller of `transfer` gets about 0.7 times PostgreSQL's rate.

## Designs

`TestRoundsOfACommit` in `test/sim/rules` visits every order of one attempt's steps, with a coordinator and holders that may fail. With `-v` it prints the shortest way to each flaw.
It has no timestamps, splits or copies of a commit, so it can refute a design but only support one.

| Design | Entries | Rounds | The model finds |
|---|---|---|---|
| **The anchor last,** as built | 5 | 2 | No flaw |
| Parts that write vote before they are durable | 5 | 1 | A holder fails after its vote, and its successor misses the commit |
| The decision carries the parts' writes, so they need no entry to prepare | 3 | 1 | The same. The writes are safe, but the successor cannot know that it must wait for them |
| *Staged:* the anchor replicates beside the parts, and the attempt has committed once all are durable | 6 | 1 | No flaw |
| Staged, and the anchor still bars by itself | 6 | 1 | It bars an attempt whose caller is told of a commit |
| Staged, and the anchor asks the parts without barring them | 6 | 1 | The same, after a late prepare |
| Staged, and the parts are written at once | 6 | 1 | A written part looks like one that never came, so half of the transaction applies |

## Why the staged design is not built

- It is dearer. It has one more entry, and the main job counts CPU: [a build without recovery](commit-across-ranges.md#options) did 12% less for each core-second.
- It frees no key sooner. By the last row, parts stay for two rounds as now, and the anchor's keys become a part too. That build took a hot header's p99 from 18 ms to over 2 s.
- Only the answer comes sooner. [An unsafe bound](written-parts.md#options), which had neither cost, gained a quarter for 1 and 16 callers, and 8 and 15% for 64 and 512.
- An outcome could no longer be had from the anchor alone, so a lost range would keep the anchor's keys too.

It could serve only as a second protocol, for cold keys in a cluster with CPU to spare.
