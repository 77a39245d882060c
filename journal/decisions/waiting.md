# Waiting for one key, and four clients that can do the same

A team opened 300 tracking pages, each with a feed of its key. Python and TypeScript served 192, since a node takes 64 feeds, and in Go a change took 250 ms at the median.
The targets were a version within 20 ms of its commit, and little cost for 10,000 waits on a node.

## Options

Only the last was built. The others' numbers are worked out.

| Design | Delay | 10,000 idle waits | Against it |
|---|---|---|---|
| Shared followers in the node, read every 20 ms | 10 to 20 ms | 50 requests a second for each range, and a read of each waited key in a written range | Idle ranges would keep asking for permits |
| A read that is parked at the holder | One hop | No requests | Each holds a client's credit, looks like a slow node to the router, and is swept every 20 ms |
| The holder sends the version | One hop | No requests | A second way for rows to leave a range, which must get imports, parts, eras and standbys right again |
| **The holder says when to read** | One hop and two reads | One stream to each store | Two more round trips |

A watch carries no data, so a fault in it can only delay an answer. The answer is the first version of a feed's period, with that feed's checks of its start.

## What was learnt

- **A row's own timestamp must be a good start.** A feed refuses a time from before the history or a stop of all nodes, and most rows are that old. If the key still has
  a version with exactly that timestamp, the time is of this history and no later version is gone. So the wait then goes by the key's history.
- **A request keeps no state.** Each read starts from the caller's time, so a call can go again to any node. A wait after a bare time thus fails once that has left the history.
- **An export of one key is no bulk work.** It would queue behind imports and backups, and as a feed that catches up if its time was over 10 s old. The gain was not measured alone.
- **The batched stream cannot cancel a call.** A node therefore holds one for a minute at most, and the client asks again.
- **Over HTTP each wait has a connection.** A node that may open 20,000 files has about 6,500 for clients. A first run with 10,000 from TypeScript at one node
  never settled, since the excess was refused and retried. Beats come every 3 s there, where 400 ms would be 25,000 writes a second.

## Measured

`go test -tags clients ./test/clients -run WaitCosts -seconds 120`, set up as `.ci/clients` does. Three nodes; thin clients send all waits to one. Costs are of all three nodes, over two minutes, so they include
the reads that waits repeat. Delays are of 500 writes, one at a time, and end in the test, past the client's driver.

| Client | Waits | Cores, against 0.07 with none | MiB, against 300 | From the write's answer: p50, p99, most | From its timestamp, before replication | All the rest, in one commit |
|---|---|---|---|---|---|---|
| Go | 10,000 | 0.12 | 426 | 0.5, 2.8, 4.6 ms | 1.6, 5.0, 6.8 ms | 0.5 s |
| Python, asyncio | 10,000 | 0.23 | 719 | 1.5, 5.3, 9.4 | 2.8, 7.2, 10.4 | 1.1 |
| Java, a thread each | 10,000 | 0.23 | 717 | 2.1, 12.4, 17.4 | 4.0, 18.4, 33.6 | 1.8 |
| TypeScript | 5,000 | 0.13 | 624 | 1.2, **57**, 245 | 2.3, **62**, 247 | 2.8 |

That is one run each, side by side on four cores of a busy machine with 0.4% steal, and with no other traffic in the clusters. TypeScript's row is from before [its tail was mended](#typescripts-tail).
An earlier run of Go, over 10 s on a busier machine, had a p99 of 8.5 ms from the answer, and 22 from the timestamp.

## TypeScript's tail

It was the collector. 5,000 waits get 1,700 beats a second. Each went through two web streams, and got a timer, a listener and promises of its own, which lived until the next.
So each collection of young objects had megabytes to copy, on threads that a busy machine made it wait for.

| Each with those above | The idle client's cores | Its heap grows by | Pauses | p99 and most from the write's answer |
|---|---|---|---|---|
| Before | 0.26 | 10 MB/s | 20 to 35 ms, twice a second | 25, 40 ms |
| One stream, and one timer for all of a request's beats | 0.15 | 5 MB/s | 10 to 150 ms, once a second | 6, 30; after 100 s, 48, 87 |
| Waits go by `node:http`, and beats stop before the web stream | 0.08 | Nothing | 10 ms, every 12 s | 7, 15; in a second run 7, 14 |

Each figure is of one run, on four cores of a busy machine. The first change looked like enough until a longer run: the rest of the garbage is made inside the global `fetch`.
A client with a `fetch` of its own gets only that first change. Fewer beats would help it too, but would find a silent node later.

## What stands in the way

- A frozen holder is noticed by its silence, after 1.6 s. In one trial the version came 0.7 s after its commit at the next holder.
- Any change of a range's state ends all its watches, so each step of an import or a standby costs four reads for each wait there.
- Waits for the same key do not share their reads.

## The other calls

Python, Java and TypeScript got `history` and `fingerprint`, and TypeScript `view`, `add` and `getMany`. Its `view` takes its time from `now`, since checking its reads afterwards would need the role `write`.
It has no locking get, and takes locks only after a conflict. Imports, reverts and backups stay with Go and the command line.

Keys of several parts are text, the same as an import's template makes, since most rows arrive by import. A binary encoding would sort all texts by their bytes and allow negative numbers,
but no template could make it, and neither a certificate's prefix nor a command could name it readably.

npm installs only a repository's root from a git URL, so the root has a `package.json` that builds `clients/typescript`.
