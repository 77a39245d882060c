# A thin client's first read

**Problem.** The HTTP and gRPC APIs promised that a first read's timestamp is fresh for its range. A current read waited only for
prepared parts on its own key. A commit across ranges is acknowledged before its parts are resolved, at a timestamp that may be above
their holder's clock, so a second read as of the first one's timestamp could miss it.

| Option | Cost |
|---|---|
| Promise freshness for the key alone | None, but programs written to the page stay wrong |
| A flag that marks a first read | The same |
| The gateway asks the range for a timestamp, and then reads | A second round trip, a wait for every write in flight, and it goes by cached bounds that a merge may have widened |
| **The holder waits for the whole range's prepared parts** (`Request.fresh_range`) | Every HTTP and gRPC read of the present waits for the parts that were prepared when it came, and does not pass a write to its key |

The last was kept; the others were not built. The Go client needs none of this, since its later reads treat any newer version as uncertain.

One HTTP client read keys among the ledger workload's (10,000 requests a second on 24 ranges), with and without the flag in turn, on a
machine that was heavily loaded by other work, so the figures are rough:

| | Median, ms | p99, ms |
|---|---|---|
| Without | 1.57, 1.58, 1.43 | 11.1, 9.6, 10.0 |
| With | 1.55, 1.81, 1.44 | 12.8, 19.8, 11.0 |

**A wrong guess.** The first tests passed without the fix. Every message between nodes raises the receiver's clock, so on loopback the
part's holder has caught up before a client can ask. `TestFirstReadIsFreshForItsRange` delays what that node hears by 30 ms, and
without the fix its reads were about 30 ms too early in three runs of three.
