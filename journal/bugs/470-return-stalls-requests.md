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
These show a direction, and no more.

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

So starvation brings the hang about, and the suite's starved proxies are part of it. They are not all of it: nodes with a tenth of a core each may need minutes to work off a backlog.
In profiles of two such nodes, a third of the time went to replicas' ticks. No finished run had a wrong answer.

**Wrong guess.** That the pace was too high. Counting messages by kind showed that most ranges were not paced at all.

## The root: work that grew with the delay

A trace of one range showed 35 messages for its return, where five would do. With each message costing 3 ms on simulated time, a count by kind showed the rest: every range repeated its claim and its probe
ten times a second, and had 40 ticks, for as long as the returned store's queue kept the answer back. So a late store was made later.

| Cause | Fix |
|---|---|
| A recall started a Raft node, which added an entry and probed both followers | A steady leader resends up to 256 entries itself. The follower's backing says where its log ends |
| A new leader took its absent follower to lack the whole log, and paced it as such | The same |
| Repeats of all ranges came at once | Those that no commit waits for take one of 32 turns, and their ranges sleep meanwhile. A probe goes only to a follower that lags |
| Each change of support ticked all replicas in one event, 14% of the survivors' CPU in a profile | A loop wakes 32 between its other events, and changes merge into the next round |

| In `TestStarvedStoresTakeOneBackWithFewMessages`; the middle rows are single runs of a draft | Messages a range | Slowest write, s |
|---|---|---|
| Before | 34 to 36 | 4.7 to 7.2 |
| Steady resends, and waking in slices | About 27 | 1.7 |
| Repeats in turns | About 22 | 1.0 |
| No recall before the backing | About 14 | 0.8 |
| Probes only for laggards | 11 to 14 | 0.4 to 1.0 |

| Longest wait after the return, 11,100 ranges, s | Before (6752aa18) | After (e2e4f9f9) |
|---|---|---|
| [The drill](../../test/README.md#drills) on 12 quiet cores | 0.2, 0.3, 0.3 | 0.2, 0.3, 0.3 |
| On 4 | 1.0, 0.7, 1.3 | 0.4, 0.7, 0.6 |
| On 4 of a machine with a load average of 90 to 130, before repeats took turns | 19.5 | 0.5 |

**What failed.** Turns that last four times as long as recent ones took, in place of half a second, gained nothing that single runs could show.
And at first a range that the returned store lacked kept its turn for the whole half second. A store that had lost a chain of 300 splits then got two ranges back a second. Its answer now ends the turn, and all are back in 2 s.

## Missed splits

A store that has missed a chain of splits gets each range only after its parent. Meanwhile every leader sent it copies, which it refused, and each try started a Raft node.

| Cause | Fix |
|---|---|
| A leader could not tell a replica that is lost from one that has yet to split off | Its claim names the range's first key. If another replica has that, the store says so, and keeps the claim for the new replica. The leader then sends nothing for up to 30 s, unless it needs that follower |
| Each link of the chain waited for a tick | The answer to a kept claim brings the recall at once |
| The first claims of all ranges came at once | They take turns too |

| `TestStarvedStoresTakeOneBackThatHasLostItsLastSplits` | Messages a range | Slowest write, s |
|---|---|---|
| Before; one run, not settled after 12 s | Over 35 | Not timed |
| Kept claims; 15 runs | About 14 | Up to 0.9 |
| All three; 15 runs | 10 to 10 | Up to 0.3 |

With ample CPU, the 300 ranges are back in 0.2 s.

**What failed.** The refused copies were also what made leftovers in their way ask whether they are members. Asking once was not enough, and a returned store could not stand in. It now asks as long as it keeps such a claim.

## Nine nodes on one core

Other work shared that core. Before the last three fixes, they did not keep up. In two runs, requests took up to 3.7 and 0.8 s before the fault, and 81 and 62 s after it. Whole processes went unheard for seconds, so they elected again, and took turns at being found slow.
Both ended with no wrong answer. Of the old build's two runs, one failed and one was given up after three minutes. With the suite's proxies on that core too, the new build's failed as well.
Looks at all replicas were a quarter of the nodes' CPU: the planner's, the count of unserved ranges, and the drill's own lists of nodes.

After them, three runs of `zone-lost --ranges 6000 --probes 300 --duration 15s` had waits of at most 10.5, 6.5 and 0.4 s after the return, and none over 0.3 s from ten seconds after it.
These used release nodes, with the suite on a second core, and did not take turns with the earlier build. So they show a direction.
In the first two, some requests from the outage waited 20 to 23 s, until the zone was back. That was not traced. The starved cluster may not yet have spread those ranges over three zones, as it had in the third run.

**Tests.** `TestWritesDoNotWaitForAReturnedStoreToCatchUp`, `TestStarvedStoresTakeOneBackWithFewMessages`, `TestStoreThatHasLostItsLastSplitsGetsThemBackSoon`, `TestStarvedStoresTakeOneBackThatHasLostItsLastSplits`.
