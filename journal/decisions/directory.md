# The directory: in every node's memory

## The problem

The directory was one range with a row for each descriptor. Publishing one took a scan and a transaction there, and a lookup that
the rows could not answer was put to every member. At 504,000 ranges on 1,008 nodes that ended in collapse. Rows named no holder, so
a new client met a redirect at two ranges in three, and it got them 128 at a time, as protobuf objects in a B-tree.

## Options

Only the first and the last were built. The others were judged by counting.

| Option | A lookup | A change | Against it |
|---|---|---|---|
| One range (`e96c8f4`) | A scan at one node | A transaction there | All of the above |
| Two levels of rows, in ranges that split | Up to two scans | A transaction, sometimes across ranges | Neighbouring splits still meet in one range. Holders would be 500 writes a second, or missing. A row lost with its holder still needs someone to ask everyone |
| Slices in memory, on nodes picked by hash | One more hop | Sent to a few nodes | Slices must move as members come and go, and a node that coordinates transactions ends up caching everything anyway |
| **All of it on every node** | Memory | Reaches every node, at a fixed three partners each | Each node pays for every change, and 100 bytes for every range |

The last needs no storage, no transactions and no fallback, since replicas are the truth and tell again by themselves.
Its cost grows with the cluster's rate of change. A lease move costs a node 0.5 to 3 µs, and a lone descriptor 20 to 40 µs, so 500 moves a second are nothing.
Making 500,000 ranges would cost each node some tens of seconds of one core at worst, and less where neighbours share a page.

Partners stand in rings, and are not picked at random as for gossip about members. A new partner means copying a whole table, so partners must last,
and lasting random partners would never join the halves of a healed partition. One ring guarantees that.

## Numbers

Three runs each, in turn, on an otherwise idle 32-core EPYC machine; [the method](../../internal/client/route/README.md#cost). The new side is `a217ceb`,
which has other changes too, such as admission. Its clients also ask five endpoints, where the old asked all.

| | `e96c8f4` | New |
|---|---|---|
| **3 nodes, 15,000 ranges, 50,000 requests/s** | | |
| Read p99 in the second second, ms | 2,410 (2,180–7,130) | 7.9 (5.3–30) |
| Failed requests | 0 (0–32,392) | 0 |
| Live heap of 96 clients, MiB | 824 | 309 |
| **60 nodes, 30,000 ranges, 20,000 requests/s** | | |
| Read p99 in the second second, ms | 4,900 (4,250–10,760) | 865 (693–1,460) |
| Seconds until it is under 10 ms | More than 8 | 3 |
| Failed requests | 276 (29–43,336) | 0 |
| Redirects | 103,000 (77,000–107,000) | 2,260 (1,890–2,400) |
| Sockets of a node | 478 | 369 |
| Making the ranges: seconds; nodes' core-seconds | 8.5 (8.1–11.1); 213 (205–245) | 9.0 (8.0–9.0); 221 (212–228) |

## A new client's first second

With 60 nodes that took three seconds, and it was all CPU, nearly all of it the clients'. A profile showed four things beside the requests: lookups as gRPC calls,
all at the same five endpoints; a gRPC client with three goroutines for each of 6,000 links; the connections themselves; and 3 M routes to merge. By reading, a
client that had no answer in 0.2 s also asked every endpoint, which is 5,500 more connections just when the machine is full. Lookups now go on the request stream, gRPC clients are
made when first used, and endpoints are asked in steps.

That was not enough for 100 clients on one 8-core machine. These runs had 60 nodes on three others, 30,000 ranges and 20,000 requests/s. The options were not all run in turn, and the machines' speed drifted.

| A get that lacks a route or connection | Runs | Read p99 in the first second, ms | In the second | In the fourth | Failed |
|---|---|---|---|---|---|
| Waits for them (9976955) | 6 | 740–5,450 | 55–5,090 | 5.8–3,020 | 36,800 in one run |
| The same, with pages 100 ms apart | 3 | 360–2,100 | 27–1,550 | 5.0–67 | 0 |
| Goes through the first node, but for one in eight (785dd2f) | 6 | 165–300 | 19–80 | 8.6–24 | 0 |
| **Goes through the first node, but for one at a time** (f598be1) | 3 | 158–215 | 27–93 | 8.5–11 | 0 |
| The same, with pages 60 ms apart | 6 | 129–229 | 19–57 | 6.7–13 | 0 |

Waiting is the quickest when there is CPU to spare: at 10,000 requests/s its second second was at 6.5, 9.4 and 161 ms, against 15 to 22 now. But it has no bound when there is none,
and every call that piles up slows the process for good. One at a time learns as fast as the machine allows, and no faster.

The target is still missed, by a second. On these machines the p99 is 6 to 10 ms at the best of times, so one more hop breaks it. With the collector off, the second second was at 15 to 20 ms and no later one above 12.
With 200,000 ranges the tail stays at 11 to 65 ms. We suspect the one process's heap, which then grows towards 2 GB, but did not trace it.

## A range that nobody told of

A node went through its replicas every 5 s, so a client whose route named none of a range's stores could wait 7 s. Asking around would bring back the broadcast. Instead the review runs
twice a second, and merges only the routes that have been replaced. That first cost an idle node a twelfth of its CPU, so the store now keeps the list until a replica changes.

## Wrong guesses

- **That each client pays a redirect for each lease move.** With three nodes it did not, before or after: moves already ride on answers, and 4,000 of
  them cost 96 clients about 200 redirects. The 100,000 with 60 nodes are what first visits to ranges with no known holder would give. So clients do not follow
  the directory, which would cost packets, and the cure was to spread holders among the nodes.
- **That routes should be fetched as fast as politeness allows.** At 200,000 ranges a hundred clients were still at 113 ms after five seconds.
  A quiet client gains little from pages, so they now come at the pace of its misses. On simulated time, with 500,000 ranges and 200 requests a second,
  a client and the nodes that served it spent 300 ms of CPU in each of the first two seconds before (`a217ceb`), and 115 ms after.
  Slow pages from the start gave 80 ms, but cost 15,000 ranges a third more in the first second. Latency was not measured again.
- **That following is cheap because routes are.** During a large split a fifth of a node's CPU went on it, mostly on the calls.
  A partner is now asked five times a second once a burst is used up.
- **That only the holder need tell.** That was thrift from the days of rows. A holder that died at the wrong moment left a change untold until
  the next failover or review, so every replica now tells.
- **That the highest generation is always right.** After all disks are put back, a running client knows a future that did not happen.
  When its route leads nowhere, it now takes a node's word.
- Our first measurements showed a collapse that was the test's own. Tens of thousands of requests derived their contexts from one parent and
  queued for its lock, and the garbage collector's time went to shrinking their stacks.

## Connections

Even with no asking around, commits across ranges join every node to every other: 2,000 connections each at 1,000 nodes. A cap with eviction
would thrash, since the traffic is uniform. So beyond 256 nodes requests take one extra hop through a grid. With [1,006 real nodes](../measurements/fleet-earlier-runs.md#headroom) under traffic, a node had 111 sockets on average.

## A thousand nodes

We had counted "some tens of seconds" of each node's CPU for making 500,000 ranges, and thought that harmless. With 90 or 100 nodes on an 8-core machine it is not. 300 nodes made
only 300 ranges a second, with a third of their CPU in the directory: splits went in random order, so each one cost every node a page of 128 routes, from cold memory.

| Order within a level of splits | Nodes on three machines | Ranges | Splits a second |
|---|---|---|---|
| At random | 300 | 83,000, when it was stopped | 320 |
| Each first range's offspring together (e1ce555) | 270 | 135,000 | 1,570 and 1,470 |

Splits then come to the nodes by turns, so the balancer of a large cluster waits while the mean count rises. Splitting each first range to the end would share more pages
still, but leave the counts further apart for longer; it was not built. 1,006 nodes then made 503,000 ranges in 167 s, at the first try.

The same cost showed twice more there. 28,000 failovers are each heard by every node, and probes waited up to 6.7 s; that link is inferred, not traced. And while 83,600 replicas were rebuilt,
merging and encoding routes took two fifths of the nodes' CPU, and the machines stayed full to the end of the run. A node with cores of its own would not notice 9% of one, but nothing paces
repairs by what they cost the other nodes. The next thing to try is to spread only a replica change's last descriptor, and to keep a log of changes in place of scanning pages.

## What was given up

A range with no running replica is unknown after a restart of all nodes, where its row used to name the nodes to start. Range 1 stays, empty, since a range cannot be removed.
