# The console and the request meter

## Counting requests without slowing them

A cached read costs a few microseconds, so two clock readings, a closure and shared counters would show.

| Option | Cost a request, one core | With 8 cores | Drawback |
|---|---|---|---|
| Time every request | 161 ns, one allocation | 278 ns of wall time, so it scales backwards | Shared counters |
| Time a fixed share | Not measured | | A quiet cluster would show almost nothing |
| Time a share that follows the load | 11 ns, no allocation | 4 ns of wall time | Counts are estimates under load |

The figures are from `go test -bench Watch -cpu 1,8 ./internal/node/monitor` on a busy shared 32-core Xeon. The last
option was chosen. Each sample adds the number of requests that it stands for, so sums stay unbiased while the
share changes. The choice is random, since a counter would be shared between cores and could fall in step with a
client's pattern. Its price is that a rare error under heavy load is usually missed, and then counted many times.

## Pages without scripts

Keys are users' bytes, and the console shares an origin with an API that writes. With no script at all, the policy
can be `default-src 'none'`, and there is no front-end build. What is lost is live charts; a reload every 5 s
stands in for them.

## A map of 60,000 ranges

A cell for each range would be 60,000 elements, and a colour for each leaseholder fails beyond a few nodes. So
nodes are lanes, colour is load, and 120 columns each lead to a map of their own ranges: two clicks reach any
range. The page asks each node once for its leases. `range list` asks each range, which is exact but waits 4 s for
one that is away. The price is that a lease in motion can show as missing, and the page says so.

On one real node with 60,001 ranges, on the same busy machine, the map was 52 kB and took 0.95 s and then 0.26 s.
The first health check outlasted the 1.5 s that a page waits, which is why pages show the last result meanwhile.

## What the first look in a browser changed

- One period with a p99 of 240 ms flattened the whole latency chart, so its axis is now logarithmic.
- A window's start was cut to the second, which named a time that cannot be restored. Ends are now rounded inward.
- A cluster with 140,000 rows showed "0 B" of data, since none was flushed yet. The label now says so.

## What an operator was told wrongly

- **"Healthy", a minute after a majority had died.** Showing the last result while a slow check ran was the mistake: a dead majority
  is what makes a check slow. A page that has waited in vain now says that it does not know, and greys what it read before. The price is that a
  healthy cluster whose check takes over 1.5 s shows "Health unknown" on the load that starts each check. Waiting for the check instead would hang the page when it is needed most.
- **A few percent of the load while leases moved.** The map used placement's figure, which starts from zero at each new holder. Each replica now
  keeps an average of what it served, holder or not, and the page adds them up, so nothing has to travel with a lease. At 100 moves a second over 24 ranges,
  the map showed 4,400 requests a second while the overview counted 4,305 reads and commits (one look; the map also counts parts of commits).
- **Times cut short.** Rounding a window's ends inward was a patch for one case. Any time cut to the millisecond lies before its commit, so all now have nine decimals.

## An hour of latency, with causes

A holder that was frozen for 250 ms in every 330 left one bump on a chart of ten minutes, and three live nodes. Stopped for 0.6 s in every 3, it showed a p99 of 20 ms where clients saw 600: requests wait in a stopped
process's sockets, before any meter.

| Way to see what callers see | Why not, or what it does |
|---|---|
| Clients report their own times | The truest, and not built. It takes a change in four clients, and a plain HTTP caller reports nothing |
| Peers probe each node | 120 nodes would need many probes a second to catch 100 ms, and a probe meets no lock or disk |
| **A timer finds stalls, and the requests that would have come are added** | Twenty wake-ups a second while a node serves, and nothing on a request's path. It misses the network, and overstates reads that were hedged |

A node keeps 360 steps of two p99s, its stalls, its slowest write and three callers: under 12 kB on the wire. Histograms would give a p99 of the whole cluster, in which one node of 120 disappears, so the chart has the slowest node's.
With 120 nodes of made-up figures the page is under 50 kB, since only the eleven worst get a lane of their own.
In 79 s of CPU profiles of five nodes under 2,000 writers, the hour and the timer had no sample.

Three slowdowns were staged in turn on three processes, on four cores of a busy machine, under 500 requests a second. It was one run, read in Chromium at 1,280 and 390 pixels:

| Staged | The page's row |
|---|---|
| Node 2 stopped for 250 ms in every 330, 60 times | Reads 320 ms, usually 1.2. "Node 2 stood still", for 8.9 s in all of the true 15, and 244 ms at a stretch |
| An import of 3 million rows among the live ones | Reads 19 ms, commits 76 ms. The job, with its file |
| 2,000 writers from another address | Reads 9 ms, commits 80 ms. That caller, at 6,659 requests a second, "and usually makes 0" |

No row named a cause of another. The machine's own noise made further rows, which say that nothing was found. What is named came at the same time, which does not prove it the cause.
A slowdown's times moved by 7 s between two loads, so the axis now ends at a whole step.
