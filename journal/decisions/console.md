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
