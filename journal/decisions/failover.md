# Failover: where the seconds beyond the lease went

## The problem

A lost holder's support ends 1.55 to 1.8 s later, and an election takes a few round trips. Yet two failovers in the
fault suite took 3.14 and 3.65 s, single requests of the ledger waited up to 3.95 s, and one new holder kept plain reads
for 1.9 s. The median was always right, so shortening the lease would have hidden these and cured none. It would also
cost heartbeats, and leases on slow disks. The period stays at 1.8 s.

We built the programs with a trace laid over them (`go build -overlay`): every campaign, step down and lease record,
the reason for each long hold, and the hops of each call over 2.3 s. Each cause then got a test on the stores'
simulated clock, which failed before its fix.

## Causes

| Cause | How we knew | Before | Fix |
|---|---|---|---|
| **A merge in progress.** Its next holder waited two seconds for the dead store to confirm, with the right range still frozen | Both slow runs were in rounds that merge the most. Reading the code gave 1.65 + 2 s | 3.83 s in the test | A step is refused once a replica is silent (535e49d). `TestFrozenRangeServesSoonAfterAStoreIsLost` |
| **A leader that never served.** Two replicas campaigned at once. The winner was deposed, and won again. Its first lease record then committed, so it had to wait out the ceilings granted to itself, a live store | One of about 2,000 traced failovers at machine size had its floor 1.68 s ahead | 1.84 s more | Such a leader reports an empty summary, and replicas keep the last three (c5ffa90). `TestLeaderThatNeverServedDelaysNobody` |
| **The duel behind that.** After a handoff to a dead store, the follower waited its turn behind that store and the old leader, and so met the old leader's campaign. Under load, a vote also outlasts the 120 ms between turns | The same trace | 0.4 s more | Nobody waits for a silent store or a leader that gave up, and a voter leaves its candidate 360 to 540 ms (c5ffa90). At first that time was fixed, which [kept two candidates in step](../bugs/found-by-simulation.md) |
| **A coordinator that is cut off** kept each client for 2 s, even one that came just before its lease ended | Requests sent a second after the cut still waited 2.01 s | Answers 3.7 s after the cut, by the code | It lets go once its store knows no holder for the anchor (898594e) |
| **A hot key's queue fed itself.** A locking read that had waited a second was sent back, and went round the other replicas first. If its turn came meanwhile, the key stood still for 100 ms | Every call over 2.3 s at high rates was a locking read, with such hops | 8.8 and 16.7 s | A call goes straight back to a holder that names itself (0e564a0) |
| **The measuring tool.** To cut a node off without root, the proxies look up who opened each connection. The node dials again and again, and each dial read the kernel's whole table of sockets | Only the cut-off's p99 stayed high. The clients' process used up to 2.3 cores of system time, against 0.3 | Waits of 10 to 12 s on three cores | Connections share one listing (35a40ae) |

An hour on the build before these fixes (83767dd, seed 303) then had one failover of 3.69 s. It was not traced, nor were the
first two, so we aimed `failover-cut` at merges alone, traced, on both builds at once on a crowded machine. The old one took 3.69 to 3.98 s
in 5 of 137 failovers, each with a frozen range waiting for the lost store. The new one took at most 2.35 s in 144. So the merge is
the likely cause of the 3.65 and 3.69 s, though the leader that never served fits them too, and the 3.14 s. Half of the suite's timed
failovers are now aimed, and it times every range (cecd20f).

## A returned store that could not stand in

An hour on 66470b8 (seed 502) had one failover of 26 s; its other 43 took at most 2.1 s. All 17 slow ranges had a replica on a node that had come back
four seconds earlier, after seven away, in a round that splits, merges and rebuilds within seconds. The logs said no more.

| Guess | Test | Result |
|---|---|---|
| Copies to the cut-off node kept every turn at sending | Traced runs that took a node away before each failover | No slow failover in 39, and no such queue. Wrong, probably |
| The returned store had stale replicas in the way of ones that it needed | Random histories on the stores' simulated clock: crash in a merge, split and rebuild, return, lose the holder | 10 of 3,000 took 9 to 17 s, or never ended |

The times gave it away: the slow ranges came back in two waves, 10 and 21 to 26 s after the cut, and a leaderless replica audits itself every 10 to 15 s.
A store that crashes in a merge keeps the frozen right half until its left neighbour has applied that merge. If the left range has meanwhile been rebuilt
elsewhere, it never will. A copy that met the right half had only that one audited, and nothing asked about the left. Worse, an audit asks the holder of the
replica's first key, which may be the very range that waits for the copy; then nothing ended the wait. The simulator found that form by itself, in 1 seed of 10,000.

Now every replica in a copy's way is audited, so is the neighbour that one is kept for, and the copy's own descriptor counts as an answer (fabc842).
None of 8,000 histories then took over 3 s (`TestReturnedStoreStandsInForALostHolder`). The real run was not traced, so this cause fits it but is not proven.

The first guess showed real holes by reading, and they are closed too (edcdfee). A store's four turns were taken before connecting, so an absent peer
could hold them all. A half-received copy from a lost sender kept its keys for three minutes. Now a view is pinned only once it has a turn, one peer
gets at most half the turns, and a copy that has stalled for a second gives way to another of its keys.

## A holder that can send but not receive

Its requests for support still arrived, so its followers stayed bound. Its connections then timed out for want of answers, and the word that it had
stepped down had no way out. Support ran for another period from there. Now a store whose requests have met with silence for 450 ms only probes that peer,
and asks again as soon as it hears anything. Not asking at all would leave two stores waiting for each other after a short cut.

The first version counted the silence from the last thing heard. Two stores that both take 750 ms over a sync would then only ever probe.

| `faults --only failover-deaf --clients 8`, one minute on a busy machine | Failovers | Fastest, s | Slowest, s |
|---|---|---|---|
| Before | 8 | 3.14 | 3.53 |
| With the first version | 9 | 2.15 | 2.50 |

## The wait of 12 s was the client's

One run of the main job on a crowded machine had a [longest wait of 12.1 s](overload.md#failovers), after the killed node had returned. We suspected the
returning node. But giving the clients' process 4 cores, of which it needs three, brought it back in two runs of two (47d04ca):

```sh
taskset -c 14-17 waybill workload ledger --nodes 3 --node-cpus 0-11 --shipments 500000 --ranges 1500 --rate 100000 --duration 26s \
    --skip restores,purge,commit,abort --probes 200
```

Probes showed the ranges back after 2.2 and 2.3 s, while requests waited for up to 21 s and the nodes were half idle. The failover leaves 65,536 calls
waiting for credit, and a process with that many is slower: scanning their stacks took a quarter of its CPU, and sweeping them for moved leases every 100 ms
an eighth. Two fifths were on their second try, since their lease had moved while they queued. So it served less than it was offered, and never caught up.
The first run was not profiled, so this cause fits it but is not proven. Since b800fc5 a queue that moves is not swept, and a call keeps its turn.

An election costs about 0.2 ms, so a failover grows with a node's leases. With 5,000 of them and two nodes left on four cores, probes waited 2.8 s.

## A whole zone

`test/faults --nodes 9 --zones 3 --drill zone-lost --ranges 11100` kills three nodes of 3,700 replicas each. All nodes, the proxies and the ledger's 1,000 requests a second shared four cores. Each row is one run.

| `--probes`: writes a second to random ranges | Longest wait after the loss, s | After the zone's return, s |
|---|---|---|
| 300 | 2.5 | 2.7 |
| 1,000 | 2.6 | 3.9 |
| 2,000 | 2.9 | 8.2 |

Two more runs with 1,000 took 2.0 s after the loss. The wait after the return is for CPU: on simulated time, with 999 ranges, it was at most 0.15 s.
Those runs are from before [its causes](../bugs/470-return-stalls-requests.md) were found.

A failover took 30 messages and two of etcd's Raft nodes. The poll and the vote were six of those, so voting for a pair of stores in one message could save little, and was not built.
Most of the rest were etcd's probes and notices of commits. Asking about the last holder in the first claim, in place of a lease record that is bound to fail, saved four by itself, and no time.

**The two voters that are left now elect in the steady state** (`consensus/elect.go`), and the winner asks in its first claim. That is safe there because a steady log holds no change of replicas.
A failover takes 9 messages and no node. Any refusal, and a campaign that has failed for some seconds, goes to etcd's Raft as before. The messages are Raft's own, so no cluster version is needed.

| Longest wait after the loss, s | Before (6752aa18) | After (e2e4f9f9) |
|---|---|---|
| [The drill](../../test/README.md#drills) with 2,000 probes a second, on 12 cores of a quiet machine | 1.9, 2.0, 1.8 | 1.8, 1.9, 1.9 |
| On 4 | 3.1, 2.1, 6.6 | 1.9, 2.0, 2.0 |
| With 1,000, on 4 cores of a machine with a load average of about 100 | 12.7 | 4.2 |

So with a core for each node the target was met already. The work still grows with the leases: `TestAllRangesOfADenseStoreServeWithinThreeSeconds`, in which a message costs a millisecond, takes 5.3 s, and is still expected to fail.

## Wrong guesses

- *A returning node takes leases before it has caught up.* No trace showed it. A handoff waits for the target's log, and
  one turn of a loop both logs and applies. The slowest request at a restart took 110 and 186 ms in two runs.
- *Abandoned parts.* Reads do wait for a part whose anchor is failing over, but never for longer than that failover.
- *The client's silence timers.* A paused node is left after 0.4 s, long before its successor serves.

## What is left

`bench faults --duration 8s` at 35a40ae, traced, three times at each rate. The machine was a virtual one (AMD EPYC) with five
cores for the nodes and three for the clients. Its peak within the latency limits was 156,000 to 176,000 requests/s, in two searches.

| Requests/s | Node | Longest wait, s | Read p99 8–10 s later, ms | Transaction p99, ms |
|---|---|---|---|---|
| 120,000 | Killed | 2.57, 3.14, 3.69 | 3.0–3.3 | 15–16 |
| | Paused | 2.46, 2.74, 3.09 | 3.0–3.6 | 14–19 |
| | Cut off | 2.01, 2.20, 2.55 | 3.1–7.7 | 14–21 |
| 160,000 | Killed | 3.01, 3.96, 5.57 | 2.9–3.2 | 14–17 |
| | Paused | 3.87, 3.88, 5.78 | 3.4–4.7 | 15–19 |
| | Cut off | 2.53, 2.60, 3.31 | 3.7–9.0 | 15–23 |

No request failed, and the p99 was back within the limits every time. The trace took a call of over 2.3 s at most every
20 ms. All 436 were locking reads, so the ranges were serving by then. **The longest waits are a hot key's backlog.** The hottest has 300
transactions waiting when its range returns, along with 100,000 other calls. While those clear, each turn at the lock
waits behind them twice. Only a shorter lease, or [reading writes in flight](hot-keys.md), would shorten that.

Keys that a committing import has promised wait for its job. If the job's node is the one lost, another takes over
only after the claim's 3 s. The range serves its other keys meanwhile. We have not measured that wait.

## A large transaction that never finished

Under the race detector, on a quarter of a core, a transaction with 18 MiB of results under a caller's own ID ran until its
context ended. We had blamed an entry that outlasts a lease. Leases did lapse at every attempt, since the in-memory disk
copies a whole file at each sync, but the prepared parts outlived that. There were two other causes.

Such a transaction had no age, so its coordinator gave it 5 s and its parts half a second, every time. It now says when
its call began. With that alone it still failed: after any lost reply, the client resent it until the answer was one that
all copies would get, and "too large" never is. Barring the ID would have used it up, and answering `outcome_unknown` would
have left the caller with nothing to ask. So the anchor bars the copies of that one call (898594e). The test now passes there in 40 to 54 s.

A coordinator still gives an attempt 22 s at most, plus a second for each MiB sent, and a part waits 10.5 s for its anchor.
A machine that is slower than that never finishes.
