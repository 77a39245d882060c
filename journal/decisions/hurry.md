# More threads for callers that wait

## The problem

With 64 and 512 callers, `transfer` made far fewer commits on real cores than in the simulator, even when that had the slower network and disks. A profile was flat, but its sum in the reactors came to
about one full thread on each node. A second joins only once tasks wait for a millisecond, and each turn of the hottest key has three such waits.

## What was chosen

A store has threads join after 0.1 ms while a quarter of its entries are urgent, or while [its governor](beat.md) has found that the rate depends on how soon answers come.
The ledger mix met neither condition in runs at 50,000 and 70,000 requests/s. We did not check that at its top rate.

Commits a second of `bench payments --duration 1s` on an idle 32-core AMD EPYC machine, in turn. The host took time from the first run of the first row, and much from the third run of the next two.

| `transfer`, callers | 1 | 16 | 64 | 512 |
|---|---|---|---|---|
| Before | 403; 442; 409 | 1,301; 2,943; 2,854 | 3,442; 5,122; 5,479 | 6,478; 7,188; 7,682 |
| With [the governor mended](../bugs/910-gaps-halved-waiting-callers.md) | 400; 411; 413 | 3,164; 3,146; 2,998 | 5,194; 5,248; 5,098 | 6,766; 7,959; 4,372 |
| **And threads that join sooner** | 423; 420; 348 | 3,370; 3,225; 2,649 | 6,621; 6,947; 4,948 | 9,940; 10,075; 7,222 |
| PostgreSQL 18.6 | 584; 541; 590 | 3,585; 3,251; 2,848 | 3,187; 3,234; 3,193 | 2,852; 3,238; 3,300 |

| | With the governor mended | And threads that join sooner | PostgreSQL |
|---|---|---|---|
| `total`, 16 | 3,505; 4,286; 3,760 | 4,058; 4,004; 3,361 | 636; 742; 855 |
| 64 | 8,068; 9,314; 9,532 | 10,055; 11,133; 8,310 | 592; 828; 847 |
| 512 | 10,988; 13,811; 12,520 | 12,198; 11,451; 11,131 | 735; 817; 701 |
| `uniform`, 64 | 6,437; 7,404; 6,818 | 6,781; 7,093; 7,956 | |
| `trio`, 64 | 1,433; 1,448; 830 | 1,373; 1,597; 1,287 | |

**What it costs.** `total` with 512 callers lost 9% by the medians, which is within the runs' range. The extra CPU was not measured. With nodes and client on four busy cores, no gain stood out from the noise.

## What failed

These were switched on and off every 250 ms within one run, on four cores of a busy machine.

| Change | Result |
|---|---|
| A leader holds its sync for 0.15 or 0.3 ms, so that the other part's entry shares it | One caller lost 8 to 17%, and sixteen 3% |
| Answers to contended locks go to the head of the reactor's queue | 3 to 6% more by itself, and nothing beside the threads |
| The sockets are polled more often; the loops always work apart; clients leave no gaps | No gain |
| Replays that come while their batch waits for the lock join it, as an unsafe bound | 5 to 10% more on one node, and a fifth less in the simulator |

The switches at first overstated the threads' gain, at 30%. With the governor's gaps off it was 8 to 19%.

A trace of one caller showed no wait but for its two reads, its hops and its syncs. Only [one round](one-round.md) would shorten that much.
