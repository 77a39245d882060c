# 470. A zone's return stalled requests for longer than its loss

**How it showed.** With 3,700 replicas a node, requests waited 2.7 to 8.2 s after a lost zone had started again.

**Causes.** All were work that came at once, and that requests queued behind.

| Cause | Fix |
|---|---|
| A group becomes steady only in a poll with nothing to do. An idle range had none after its election, so its absent follower was never set aside, and came back unpaced | Its leader is polled again |
| Recalls were paced by entries, which let 3,000 idle ranges a second begin. Each costs some 20 messages and a Raft node | A recall also takes one of 32 turns, until its follower has caught up. That slows down as the cores do |
| A range that waited for its recall, or for an answer to its claim, had a tick every 25 ms, and probed its other follower | It sleeps until its turn or its next claim |
| To learn whether it was ready, a starting node asked 2,048 ranges at once, and began again whenever one had not caught up | It asks 64 at a time, and each only until that one has |

**What each gains.** In the test below, on simulated time, the slowest write took 1.5 to 1.7 s before. The second and third fixes alone left 1.5 to 1.8 s, since its ranges are idle, and the first then made it 0.3 to 0.5 s.
The fourth was a quarter of a returning node's CPU in one profile, and was not timed by itself.

**On real nodes.** `test/faults --nodes 9 --zones 3 --drill zone-lost --ranges 6000 --probes 300 --duration 15s`, on three cores of a shared machine with a load average of 140 to 290. The first runs of the two versions took turns.
These show a direction, and no more. The stall is shorter, and not gone.

| The longest wait, s | After the loss | After the return |
|---|---|---|
| Before | 4.8, 6.3 | 11.3, 7.5 |
| After | 8.0, 3.4, 5.6, 2.0 | 2.2, 1.4, 2.6, 4.0 |

One more run of the new version failed: after the return, a list of nodes went unanswered for most of a minute. Another process got 8% of a core in that minute. Its logs were not kept, so the drill was repeated,
on the same machine with a load average of 110 to 410. The suite's own process sends the traffic, and carries all packets between nodes, heartbeats too.

| Cores | Runs | After the return |
|---|---|---|
| Three, for all | 16 | All passed. The longest wait was 0.4 to 16 s, and over 5 s in three |
| One, for all | 2 | Both failed in that way. Each process had about a tenth of a core. Nodes kept losing each other's heartbeats, and had not settled after 70 s |
| One for the nodes, and one for the suite | 1 | Passed, with a wait of 14 s. No node went unheard. The suite used 27% of its core |
| One for all, and a second for the suite from 18 s after the return | 2 | Heartbeats were heard again within 2 s. But some ranges went unserved now and then for another minute, one node fell silent once in each run, and commits took up to 33 s. Neither run had ended by then, and both were given up |

So starvation brings the hang about, and the suite's starved proxies are part of it. They are not all of it: nodes with a tenth of a core each may need minutes to work off a backlog, and that is not mended.
In profiles of two such nodes, a third of the time went to replicas' ticks. No finished run had a wrong answer.

**Wrong guess.** That the pace was too high. Counting messages by kind showed that most ranges were not paced at all.

**Test.** `TestWritesDoNotWaitForAReturnedStoreToCatchUp`.
