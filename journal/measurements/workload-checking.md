# Checking every answer at full speed

## The problem

A speed figure counts only if every answer was right, and every row of seven restored moments must be
compared with what the clients know. The target is some 400,000 requests a second over a million
shipments, from the same machine. So the check may cost about a microsecond a request, and the record
cannot hold the values.

## Options

| Option | Why not, or why |
|---|---|
| Log every request, and check the history afterwards | The most general, but 24 million entries a minute. It suits short fault runs |
| A map of expected values under a lock for each key | The lock would serialise a hot key's transactions in the client, and hide the conflicts that the store must handle |
| Compare fingerprints of the restore and of the cluster | Asks the product to check itself, and cannot name the wrong row |
| **Values that describe themselves, and one chain of versions for each shipment** | Chosen |

These were weighed on paper. Only the last was built.

A value holds its kind, shipment, version and attempt, and noise derived from those and the seed. A
transaction reads version v and writes v+1 under a new attempt number. The record is then 16 bytes a
commit (attempt, depot, timestamp), and an unwritten shipment costs one nil pointer. From it follow the
header, every event and the index row at any timestamp.

- **Stale:** a read below the newest version known when the request began.
- **Phantom or dirty:** a version whose attempt was never offered, or is refused then or later.
- **Lost update:** two attempts confirmed for one version.
- **Lost, repeated or extra rows:** scans are merged with the expected rows over spans that tile the
  run's whole prefix, so a row in a gap is seen too.

The attempt number is what makes this work. With the version alone, two racing transactions write the
same bytes, and a write that was refused but applied looks like its rival's.

A read inside a transaction confirms nothing until that transaction commits, since a store may let it
build on a write that is still in flight. The offer carries its parent, and confirming one confirms both.

`TestPlantedWrongAnswersAreCaught` plants 26 kinds of wrong answer in a model store, and
`TestACorrectStorePassesAtEveryMoment` audits the honest model at each of its timestamps.

What it cannot see: an anomaly across shipments, since no transaction reads two; and a hand-over that is
half visible only for a moment, since the index is read only at the audited moments.

## Cost

On a 32-core Xeon virtual machine that was busy with other work (load average 20 to 35), single runs:

| What | Measured |
|---|---|
| Drawing, checking and counting one read, on one goroutine | 243 ns, no allocation |
| The open loop at 1 M reads/s on 16 cores against a store that costs nothing, first version | 9 to 14 µs of CPU a request; p50 73 to 360 ms |
| The same with at most 256 idle clients a lane, and heap headroom | 4 µs a request; p50 0.1 to 0.2 ms; p99 2.2, 2.4 and, in the process's first run, 330 ms |

The first version kept every client goroutine that a stall had ever needed. The profile showed over half
of the time in scanning their stacks, which caused the next stall.

## Bugs found

- **In the workload.** When a stuck store outlasted the drain, requests still queued were dropped
  instead of counted: 4,097 misses out of 10,000. `TestUnansweredAndUnsentRequestsAreMisses` found it.
- **A restart cost as much as the kill.** The first three-node demo had no wrong answer but a p99 of
  260 ms outside the faults. The tallies could not say when, so the report gained each second's slowest
  request. It showed 2.5 s waits just after the killed node came back: leases were handed to a node that
  may not campaign for one support period after a restart.
- **A cancelled flush ended a node.** With five nodes and 600 ranges, a snapshot's excise cancelled a
  flush. Pebble retries such a flush, but the engine took it for a failed disk. The other nodes would
  have carried on, so the workload fails a run in which one of its nodes crashes.

## Cutting a node off without root

Stopping a process is a pause, not a partition: the node cannot answer from old data while it is stopped.
Firewall rules need root. A proxy at each advertised address can hold the connections into a node, but
the node's own connections arrive at other proxies from 127.0.0.1 like everyone's. So during a cut each
proxy asks the kernel which process owns the other end. The clients go around the proxies. That spares
them the cost, and leaves them talking to the cut-off node, which is where a stale read would come from.
