# Overload

The first version had one bound, on requests in flight, and clients sent refused calls again for ever.
Responses were not bounded at all. [The manual](../docs/overload.md) has today's rules.

## Who fails, and when

A refusal that the client always retries only moves the queue into the client. A refusal that always reaches
the caller fails programs that merely have many goroutines. So the client bounds the calls that are backing off.

The first rule failed calls as soon as 4,096 were backing off. That was wrong. When a node died at 100,000
requests/s, the backlog of two seconds arrived at once, and 20,000 calls failed that could have waited. The
client now uses the node's own test, with a longer time: a queue is overload only if it stays long.

## Twice the load

Three nodes on 12 cores of a quiet AMD EPYC virtual machine, 1 M rows, the simple mix, three runs of 10 s.
The two columns are commits c025d43 and 17c3c8e, which differ only in the garbage collector's setting.

| Offered, requests/s | 350,000 | 700,000 |
|---|---|---|
| Answered a second | 350,000 | 499,000 (431,000-530,000) |
| Largest node's memory during the traffic, MiB | 910-1,030 | 1,070-1,330 |
| Read p50 from the due time | 3.6 ms | 0.7-3.0 s |

Throughput holds, and memory does not grow. The figure for 700,000 includes the second in which the generator
catches up, so it is up to a tenth too high. Answers were not timely there. The generator used 12 to 14 cores
and fell behind its schedule, so these runs do not show how quickly a call is answered or refused.

## Timely answers

Those runs kept their throughput and lost their point, since every answer was seconds late. Refusing at the node cannot
mend that. The queue that matters stands wherever the CPU runs out: in a socket, a scheduler or the client. And the client
held on to thousands of refused calls, and sent them again.

So a client that has had a backlog for two seconds now bounds its requests at each node, and fails the rest unsent. It sets
each bound by the quickest answer of every 40 ms, which only a standing queue delays. Outside an overload there is no bound, so a
wrong one cannot slow a healthy cluster.

`bench overload --cpus 0-1 --rates 100000,160000,320000 --duration 10s`: 1 M rows, three nodes on two cores of an eight-core
AMD EPYC virtual machine and the load on the others, three runs in turn. Timely means within 10 ms for a read and 50 ms for
a transaction, from when it fell due. The first four seconds are left out. The later commit also has a faster store.

| Offered, requests/s | | 83767dd | 0666c9c |
|---|---|---|---|
| 100,000 | Timely, thousands a second | 99 (96-100) | 100 (100-100) |
| 160,000 | Timely | 18 (4-75) | 153 (142-155) |
| | Of which transactions | 0.9 (0-5.3) | 9.8 (8.5-10.4) |
| 320,000 | Timely | 0 (0-1) | 265 (257-269) |
| | Of which transactions | 0 | 6.9 (6.8-9.5) |
| | Answered late | 142 (134-164) | 40 (39-48) |
| | A refused get, median and p99 | 31 ms, 508 ms | 0.5 µs, 1.5 µs |
| | Largest node, MiB, against that at 100,000 | 1,913 against 1,610 | 1,543 against 1,499 |

Goodput *rises* under overload only because the mix changes. Transactions are shed first, and a read from memory costs a
small part of one. Timely transactions fall to 70% of their peak. Nearly all answers in the overload's second second are late.

A fault's backlog still fails no call: `bench faults` on that machine at 0217f92, with the nodes on four cores, missed no request in
nine kills, pauses and cut-offs at 60,000 and 100,000 requests/s.

What went wrong on the way:

- **Spells of 10 ms** took a crowded machine's noise for a queue, and throughput fell to a twentieth.
- **A client short of CPU** saw every answer 30 ms late whatever it sent, and closed its bounds to the least: 20,000 requests/s
  of 1,000,000. A bound is now put back if shrinking it for 200 ms has not made answers quicker. In a model that keeps 76% of
  the throughput. On a machine with twice as many busy threads as cores it only raised 20,000 to 60,000, so this case is still poor.
- **Any range without a holder counted as a fault**, which puts shedding off for ten seconds, and overload makes such moments.
  Now the holder must be out of reach, or missing for a second.
- **Shedding ended at every lull**, and took two seconds to begin again. A relapse now takes 0.2 s.
- **A refused locking read sent an unlock**, which was neither quick nor free.

## The long waits

**12 to 17 s at 400,000 requests/s.** One key was written faster than its lock could pass, and its queue had no
bound. It has one now. The waits are shorter only if callers have deadlines, though: the runs above still had
some of 11 to 13 s. A call that is sent back from such a queue now fails too while its client is shedding,
but a hot key's own backlog of under 4,096 calls is left to wait.

**7 s at a node's death.** A trace of the slow calls showed a transaction on a hot key that conflicted four
times, once after its coordinator had been silent for 2.9 s. Reading the code gave a cause that fits. A
coordinator gives up while its prepare is still held. Its abort finds nothing. The prepare then goes ahead, and
locks its keys until it counts as abandoned, which takes longer the older the transaction is. Requests now
carry their deadline, and a held one is dropped at it. Two later runs on a crowded machine had longest waits
at the kill of 3.7 and 3.1 s, but the wait of 7 s had not come in every run before either. The same trace showed
plain reads held by a new holder for 1.9 s after its failover, which was not explained.

**A hung disk.** A node's router called its own store on the caller's goroutine, so no deadline could end the
call. It now goes through the workers, at the price of a hand-off, and is sent again when overdue like any other.

## Bulk

A busy node first served bulk one request at a time, and rested after each for as long as it had taken. On a
crowded machine, where wall time is mostly waiting for a core, backups then took minutes. No page now
gives way for more than 50 ms.

## A follower's disk

Only the holder's disk was checked, so a follower went on filling until it stopped. A holder now refuses
writes if any live replica's disk is nearly full.
