# Serving reads from a backup

## The problem

An auditor who wanted to run a program against a past time had to wait for a whole restore. `backup get` and `backup scan` needed no cluster, but no client could talk to them.
The aims were to serve in 5 s at any size, and a cold get in 100 ms from 170 links on storage that takes 30 ms. [The manual](../../docs/reference/performance.md#restores) has the figures.

## Where the backup joins the node

| Option | Verdict |
|---|---|
| A second implementation of the public gRPC and HTTP calls | Not built. The Go client and the command line speak the request stream instead, so that would be three protocols again, each with its checks of certificates |
| A real node that fetches blocks into its store on demand | Not built. It needs a disk, and its store holds one state and not every time |
| **A stand-in for the store, as one range of all keys** | Chosen. The request streams and the gateway run above it unchanged, with their roles, prefixes, limits and admission |

The server's cluster ID is a hash of the source's and of `--as-of`. Under the source's own ID, a client whose node's address had passed to the server would take old rows for the present.

Clients take `not_covered` at the present for a fault of the clocks, and try again. So keys outside the chain's span are `refused` there.
The TypeScript client ends a transaction that only read by asking whether its reads still hold. That is the one commit that the server takes, and only while the present has not moved.

Lookups are refused, since a backup holds no index entries. Scanning the index's prefix in their place would be right, but may be terabytes. Feeds are refused, since their cursors rest on the stores' logs.

## Gets

`backup get` asks the newest link first, and then twice as many each time. For a key that only the full backup has, that is 14 rounds of up to three requests.

| Change | Gain |
|---|---|
| Ask all links at once | One round. It costs about 270 requests of 16 KiB on the chain of 2.9 GB |
| Read the upper indexes ahead, and keep indexes decoded | A request for each level that is not in memory. On that chain they all fit, and a get takes one round trip. At 40 TB it takes [three](#growth-with-size) |
| Keep the hashes of each block's keys, and the block only if it had the key | A repeated get makes no request. While all blocks were kept, 30 cold gets pushed the first out again |
| A filter in each link's index | Not built. It would save half the requests and no round trip, since the full backup's block must be read anyway. It would not help the chains that exist |

## Scans

Links hold versions in ascending order only, and opening 170 of them costs a block of each. So a scan reads *windows*: it picks a bound from the indexes' weights, merges up to there,
and keeps the rows for its next pages. A reverse scan turns each window round. Keeping a merge open between pages would be faster, but would serve only one direction and hold 32 MiB for each idle scan.

## Growth with size

`bench widechain` writes chains of 170 links with the trees of up to 60,000 ranges. They are hollow: all manifests and upper indexes are stored, but of the lowest indexes and the blocks only those on the way to 30 random rows.
The real command serves them from storage that takes 30 ms, and each answer is checked. This is one run, on four cores of a busy machine.

| Ranges | Stands for | Until it serves, s | A first get, ms: median and worst | Requests for each |
|---|---|---|---|---|
| 60 | 40 GB | 0.38 | 88, 130 | 308 |
| 600 | 400 GB | 0.36 | 91, 152 | 377 |
| 6,000 | 4 TB | 0.35 | 131, 180 | 466 |
| 60,000 | 40 TB | 0.37 | 139, 246 | 524 |

The start does not grow, since a manifest has at most 128 references. A get takes two round trips from 40 GB on, and three from a few terabytes on, where it misses its 100 ms.
To save the third at 40 TB, the server would have to keep 12 million references, which is over a gigabyte to read at each start. That was not built. A run that shared its cores with two other measurements took up to 0.9 s to serve, and had medians of 210 to 430 ms.

## What stands in the way

- One scan reads one window at a time, at 40 MB/s. Reading the next meanwhile was not tried.
- The start reads every manifest, so it grows with the number of links and not with their size. It was not timed beyond 170.
- A history keeps nothing in the cache.
