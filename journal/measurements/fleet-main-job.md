# The whole main job on real machines

## The question

**Do 2.3 M row operations a second hold within the latency limits over a real network, for 20 minutes and through faults?**
One machine of 32 cores reaches an eighth of that rate, its loopback has no interrupts, and a killed process there loses no unsynced write.

| Size | Reason |
|---|---|
| 15 servers of 8 cores | At [40,700 a core-second](headline.md) the nodes need 57 cores, and about 80 with the kernel and the tunnels. Two zones of five machines have that while the third is cut off. Twelve servers would leave 64 |
| 10 client machines of 8 cores | At 21 µs a request the clients need 36 cores, and about 55 with their checks, blob servers and tunnels. They need a third more to work off a backlog |
| 20 M shipments | Twenty minutes write about 33 GB beside their 11. The store that loses power must fit into 8 GiB until then |

The first run left it open: it met three bugs, and ten servers did not carry the rate while a zone was away. So the second has their fixes, 21 servers, of which 14 then remain, and 12 client machines for the added packets.

**The answer is that the rate holds, and the limits do not on these machines.** [The fleet's page](fleet-earlier-runs.md) has the figures and the commands. Only dedicated machines can tell more about the limits.

## The third run's question

The second run's tail was blamed on one stalled node delaying all of a client's calls. That is [fixed among local processes](../decisions/stalled-calls.md).
**Do 2.3 M row operations a second now hold within the limits for 20 minutes and through the four faults, with no failed request and exact restores? Is p99 back within 10 s of each fault?**

It takes the second run's 21 servers and 12 client machines, since 15 servers did not carry the rate without a zone. It is one run, of about 135 core-hours. These rules were fixed before it:

- The echo runs at the full rate just before the job and just after. Beside the job that rate would take the clients' CPU, so a thin echo runs there, in the minutes before the first fault and after the last.
- Each echo gives a limit for reads of 1.5 times its p99, and five times that for transactions. The target is met only within the lower of the two.
- After a fault, p99 is back once that of transactions stays for 3 s under twice the run's median second. The time counts from the fault's start, and relapses are reported.

**The limits were missed, by more than in the second run. All else held.** The run took 126 core-hours.

| | Result | |
|---|---|---|
| The rate, with no failed request and exact restores | 2,300,875 a second; none of 2,076 M failed; seven restores | Met |
| The limits | Reads had 1,917 ms and transactions 2,064. The thin echo had 39 before the faults and 26 after, which gives 39 and 197. The full one had 295 to 422 before the job and 30 to 83 after. Reads miss the limit of even the worst | Missed |
| No range away for over 3 s | No probe of the whole run took over 2.4 s | Met |
| p99 back within 10 s, to under 0.72 s | 2.3, 2.3, 7.6 and 5.6 s. One second had 0.85 s, 19 s after the zone healed | Met |

## Every run

The clients' build had one more file, which served profiles. Nodes logged their collections, and were scraped every 10 s and profiled for 5 s now and then.

| Servers | Run | Outcome |
|---|---|---|
| 15 | None | The programs had not been copied to the machines |
| 15 others, with `e8ac1052` | Traffic and lease moves alone, for 20 s at each rate | See below |
| The same | 70 s at the full rate, with every server's power cut after 8 s | Nothing lost. Clients worked off their backlog at 1.25 times the rate, and 8.6 M requests were still queued at the end |
| The same | The main job, seed 1635285928 | No failed request; the reads' p99 was over a second in 335 seconds. From about second 850 to 1,150 we scraped each node three times a second, which took about 1% of its CPU |
| The same | Its restores | Our script first started nodes before the old ones had freed their ports. Then two of the seven moments were restored |
| 21, with `08a091c3` and the three fixes below | The main job, seed 1031635727, and its seven restores | No failed request; 64 such seconds. The slow link at second 470 met a node without leases, so we repeated it on another at 695 |
| 21 others, with `3d9c699c` | The main job, seed 551783627, and its seven restores | No failed request; 283 such seconds. The faults began at seconds 277, 332, 471 and 531. Each node that was harmed alone held over 2,800 leases |

| Requests/s on 15 servers | Row operations per core-second | p99 of reads; transactions, ms |
|---|---|---|
| 400,000 | 31,900 | 27; 75 |
| 800,000 | 47,100 | 20; 75 |
| 1,200,000 | 54,700 | 31; 133 |
| 1,730,000 | 64,600 | 40; 221 |

The node that lost power had its store on a disk of 8 GiB until then, and it was copied to the larger one before the restart. In the first run that disk made it give replicas away, which showed the first bug.

## What the first run showed

The second run differs in its machines too, so only the direct measures say what a fix gained.

| Seen | Bug | First run | Second run |
|---|---|---|---|
| Stalls of 35 and 40 s, from seconds 204 and 293, and a probe of 5.4 s | [Replica moves slowed all writes](../bugs/941-moves-slowed-all-writes.md) | At most 34 sorted runs | 16, but with less data on each node |
| Half of the traffic behind a slow link | [Slow nodes kept their leases](../bugs/942-slow-nodes-kept-their-leases.md) | Found after 19 s | After 6 s |
| Stalls of 50 and 30 s, from seconds 622 and 701, while a host took 40% of one node | The same | Never found | Such a theft at second 453 cost 7 s |
| A tail that grew with time | [Dead pages, and little room for garbage](../bugs/943-dead-pages-and-little-room.md) | Around second 1,000, a heap of 2,160 MB was marked for 271 ms every 1.9 s | 450 MB for 66 ms every 5 s, with 29% less data and traffic on each node |

We chose the rule for stolen time by playing the first run's samples through it. A quarter for 3 s caught both stalls, with 0.3 nodes slow on average. A fifth made that 0.6, and 6 s made it 0.15.
It has a price: on the second run's hosts a sixth of the nodes held no leases, nodes warned of it 187 times, and `status` counts a slow node as a problem. Their timers were 1 to 12 ms late at those moments, under the old rule's 20.

## What the third run showed

Each client process logs its own p99 every 10 s, which tells a stall of one client from a stall of all. The reads' p99 was over a second in 283 seconds:

| Seconds | When | Who waited | Beside it |
|---|---|---|---|
| About 210 | 13 to 265, and 710 to 755 | The processes of two client machines, and in one window of two more | Their hosts took 17 and 26% of their time, against 7 and 11% otherwise. An eighth was left idle |
| About 60 | 442, 677 to 708, 932 to 944, and 1,031 to 1,056 | All clients | Each time a host took a third to a half of a server that held leases |
| 15 | The four faults | All clients | |

- **The client machines had too little room.** All clients together used 41 cores, as in the second run, whose machines fell behind only briefly. One run cannot say whether the hosts made that difference, or the client's changes.
  Over all processes and windows the median p99 of reads was 49 ms, against 41 in the second run, so more client machines alone would not meet 39.
- **A robbed node was found after 28 s, not 3.** From second 676 its host took about half of its time, and it kept up to 4,260 leases until 704. Its credit fell from 800 calls to under 100, and reads waited for up to 25 s, though its own log names no request over 1.1 s.
  Up to six other nodes were slow then, and so nearly idle. The rule needs most peers to be at least half as busy and robbed a quarter as much, which those are not. That is the likely cause, but samples 10 s apart do not confirm it.
- **Reads behind the slow link waited for 5.8 s,** where the second run had that only for transactions. The node itself answered nearly all within 0.7 s, so they queued before they reached it.
  In the simulator, 24 handles sent one node 120,000 requests a second as its round trip grew by 100 ms. Over four seeds, the worst second's p99 of reads was 0.3 s with reads alone, and 1.1 to 1.4 s with 7% transactions.
  The second run's base, `08a091c3`, gave the same 1.1 to 1.4. So transactions hold up reads there, probably by their credit, and that is not new. The rest of the 5.8 s was not traced.

Slow nodes left 2.1 of the 21 without leases on average, against 3.7 in the second run.

## What is left

- **The three findings above.** Nothing was changed for them, and none has a test.
- **The slowest transactions of the first two runs took 37 and 13 s.** The simulator gives such times for [the hottest key while its lease moves](../bugs/1131-lease-moves-fail-a-hot-keys-commits.md). The run did not record their keys.
- **The 18 s after the second run's power cut** were not traced either. Another node lost 44% of its CPU to its host in those seconds.
- **A node that returns from a cut shelves its log** as if its peers were absent: one read 1.7 M entries back in the 30 s after it was healed.
- **Leases return at about 100 a second** to each node, so a healed zone took a minute to carry its share. A node starts 32 moves in a plan, and rests 25 times as long as that took.
  That is the likely bound: in the simulator, where a plan takes no time, 2,800 returned in 2 s, though only after 15 s that were not traced.

## Wrong guesses

- We sized the first run by cores. Its nodes were held back by their commits, which queued for 100 to 300 ms while reads took under one and a quarter of the machine was idle.
- We expected more servers to shorten the usual tail. In calm seconds it was longer, as was the echo's.
- We suspected that credit was cut too far on a robbed node. But its commits did queue, so credit was right.
- We blamed the second run's tail on one stalled node delaying all of a client's calls. Its own report says otherwise: through each fault of one node, the median read stayed under 25 ms. A node's own 5% of the requests are enough to set p99.
  [Keeping stalled calls apart](../decisions/stalled-calls.md) may show when a zone is cut off: the median read was over 0.2 s for six seconds in the second run, and for three in the third.
