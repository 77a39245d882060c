# Read tracking: one mark a range, one floor in the log

## The problem

No write may commit at or below a timestamp at which its key was read (P3), and reads leave nothing on
disk. So whoever serves next must be told of them, on every path by which a range can change hands:
handoff, failover, restart, split, replica change, and each of those learned by snapshot instead of by
log. Of 23 lease bugs in other systems' trackers that we read, seven are one of those paths forgetting.

## What other systems do

| System | Memory of reads | Handoff | Failover |
|---|---|---|---|
| CockroachDB | A skiplist of spans for each store, with a floor that eviction raises | A summary in the lease command; by default one timestamp for users' keys | The new lease starts after the old one's expiry, and counts every key as read then |
| TiKV | One maximum for each node | Asks the timestamp service again, and refuses fast commits until then | The same |
| YugabyteDB | None: entries' timestamps rise, and reads stay under a bound that a majority has acknowledged | The bound travels with votes | The same |

CockroachDB needs detail for a reason that Waybill does not have. Its transactions try to commit at the
timestamp at which they read, and each false "somebody read this later" costs them a second pass over
their reads.

## What Waybill does

**One mark a range** (`internal/ranges/lease`). A read raises it; a write takes `max(clock, mark + 1)`.
A commit always takes a new timestamp at the holder and always validates its reads there, in the same
request. A client's read is made to wait for the holder's clock instead of running ahead of it. So the
mark is almost never above the clock, and a mark for each key would give the very same commit timestamps.

`4e09d4c` adds 512 marks a range for reads of one key, and `c6e9a05` takes them out. Alternately with `f98f699`, three
times each (three nodes on 12 cores of an AMD EPYC machine, a million headers, the simple mix at 150,000 requests/s
for 10 s), they gave 22,214, 23,404 and 24,702 row operations per core-second, against 21,885, 22,054 and 22,616.
That is 6% *better*, which we did not expect and cannot explain: the variant does strictly more work. Both series rose
from run to run, the variant always ran second, and `f98f699` itself ranged from 21,661 to 27,026 over four such
benchmarks. We kept the simpler one. Across [four machines](shared-log.md#against-keeping-the-log-in-pebble) the gain
did not come back: 31,477, 33,729 and 34,021 with the marks, against 31,533, 35,914 and 35,562 without.

It also makes timestamps rise along each range's log, so a blind write needs no look at its key's newest
version, and the floor can simply be the highest timestamp of any applied command.

**One floor, in replicated state**, raised by the same command that ends the old holder's right to serve.

| Way of changing hands | What raises the floor |
|---|---|
| Handoff | The release command carries the mark, taken after serving has stopped |
| Split, replica change | The range pauses, and the command carries the mark |
| A leader that steps down | It sends its mark to the followers, who report it to the next leader |
| Failover, restart | The lease record carries the ceilings that a majority granted |
| Snapshot | Nothing: the floor is in the copied state |

**A holder is an object that lives for one lease.** It is built from the replicated state when its lease
record applies, and thrown away when the lease ends. There is no hook that installs a summary in a
long-lived cache, so there is none to forget: that was the cause of the first three bugs in the list.

## A detailed read summary against a single floor

`089ace5` has a handoff pass on a mark for each of 64 classes of keys, and raise the floor only over writes and reads of
spans. The marks stay in the replicated state until the floor passes them, and a failover folds them in. `8c47e26` takes it out.
They ran in turn, six times each and swapping places, on a virtual machine (AMD EPYC; five cores for three nodes, three for the clients):

```sh
waybill workload ledger --nodes 3 --node-cpus 0-4 --quiet --lease-moves 500 --shipments 200000 --rate 40000 --duration 20s
```

| Median and range | Row operations per core-second | Read p99, ms | Transaction p99, ms |
|---|---|---|---|
| Single floor | 23,500 (14,100–26,100) | 10.1 (9.9–15.2) | 18.1 (17.7–31.1) |
| Detailed summary | 20,000 (14,900–22,600) | 11.1 (10.2–18.3) | 22.6 (18.1–44.5) |

No run had a violation. The machine's speed drifted by more than the two differ, and each was ahead in some pairs (the floor in
four), so this shows no gain and does not prove a loss. None should be expected. Detail helps only a successor whose clock is behind
the last read, and the messages of a handoff raise its clock that far. It costs a hash in every read, 512 bytes in every handoff,
and a second thing that each succession must carry. The single floor stays.

## Wrong guesses

- *"The new leader can take any majority's ceilings."* A follower that still supports the old holder keeps
  granting it higher ceilings after it has reported. With five replicas and a frozen monotonic clock, a
  read could slip above the floor. Now a follower backs a new leader, and reports, only once its promise to
  the old one has ended.
- *"Report the highest ceiling ever granted."* A holder that stalls for two seconds and comes back gets fresh
  ceilings for its other ranges, nearly two seconds ahead. Reporting those would double the outage. A
  follower reports the ceiling of the support epoch in which it backed that lease.
- *"A clock skew of 200 ms is enough to test this."* A failover takes longer than that, so the successor's
  clock passes the read by itself, floor or no floor. The tests set every clock back by ten seconds. The
  first snapshot test had the same flaw in another place and passed with its bug planted; it now makes the
  replica that got the snapshot the range's very first holder.

## Evidence

`TestNoWriteBeneathPredecessorsRead` crosses six successions with three kinds of read.
`go run ./test/planted -only 'L[5-9]'` removes each guard in turn, and each removal fails a test.
