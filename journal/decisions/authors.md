# How a version names its author

## The problem

A `billing` certificate overwrote a payroll row, and `history` gave only times and values. An auditor needs the writer's name, and from a backup alone.

## The options

| A version holds | Bytes before compression | Needs |
|---|---|---|
| A number that the cluster gives each name | 1 or 2 | A table that a name's first write waits for. Every link, joined link and base must carry it, and a restore into another cluster must renumber |
| A hash of the name | 5 or more | The same table in every chain, and a rule for collisions and for a name that was never recorded |
| **The name** | 1 and the name | Nothing else |

Only the last was built. The block format had kept room for a number, on the guess that a name would be too large. But tables and links are compressed in blocks, in which a few names recur.
A log entry holds the name once for all its writes.

## What it costs

| Where | Cost | Method |
|---|---|---|
| A table, with one author of 7 bytes | 0.5 bytes a version, on 62 | `TestAuthorTakesAFewBytesOfATable` |
| With four at random, of 7 to 30 bytes | 3.4 | The same |
| Write buffers, and blocks of rows on their way | The name, and 1 to 4 bytes | By the format |
| Without TLS | Nothing | There is no name |

The aim was under 2% of the ledger workload. That keeps 6.5 cores busy with 14,000 transactions a second, so 2% is 9.3 µs for each. Runs in turn differ by more than that.
So three clusters ran at once, with transactions alone; [the manual](../../docs/tasks/secure.md#authors) has the method. These are the nodes' µs for a transaction.

| Run | No name | No name | A name of 15 bytes | Less the mean of the others |
|---|---|---|---|---|
| 1, in which all three had a p99 of 100 ms or more | 219.4 | 210.4 | 207.0 | −7.9 |
| 2 | 188.3 | 183.3 | 187.7 | 1.9 |
| 3 | 170.3 | 173.0 | 169.6 | −2.1 |
| 4 | 176.7 | 174.8 | 174.9 | −0.9 |
| 5 | 191.3 | 187.0 | 191.0 | 1.9 |
| 6 | 177.0 | 178.3 | 176.2 | −1.5 |

The mean is −1.4 µs, with a 95% interval of −5.2 to 2.4. The upper end is 0.5% of the workload. Left out are reads, imports, backups and deep compactions, which handle the bytes above.

A first try settled nothing. Its runs were on two cores of a machine with a load average above 200, with three nodes and TLS, alternately:
`workload ledger --shipments 20000 --quiet --rate 4000 --duration 15s`. The later version has authors, [scopes](scopes.md), and [events and top](events.md). No run had a violation.

| Version | Row operations per core-second | Median |
|---|---|---|
| `5ec7b72d` | 13,080; 12,498; 12,306; 13,239 | 12,789 |
| With all three | 12,479; 12,034; 12,527; 13,894 | 12,503 |

The medians differ by 2.2%, and the runs of one version by up to 15%. In 11 s of the nodes' CPU profile, at 5,000 requests a second, the sample for `top` took 0.9%, which is about 1 ms a second of each node at any higher rate.
The functions of authors had no sample of their own, but the longer entries cost elsewhere too.

## Smaller choices

- **A restored row keeps its author.** The restore is already named by the version's import, and the job has its own author.
- **An export has authors only if it asks.** A program built on the last release would misread a block that had any.
- **The holder drops authors during an upgrade,** and not the first node. An earlier node passes on a client's unknown field unchecked, so a client could otherwise forge one.
- **`Entry.Author` points into its block,** as the key does. Interning would cost a lookup for each version that is decoded. The price is that a copy must clone it, which `Entry.Clone` does. One test's own copy did not, and failed.
