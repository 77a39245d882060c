# 163. Small HTTP transactions of many rows ended a node

**How it showed.** 3,000 callers that each sent 5,400 reads in 16 KiB ended a node under 1 GiB. So did 400 callers of `/metrics`, once in nine runs. Found by an independent trial of the clients.

**Cause.** A small body was decoded before it waited for room for its rows, and any number of HTTP requests could wait. Scrapes had no bound either.

**Fix.** A small body has room for a row for each comma before it is decoded. The first fix counted braces, and a second trial got past it with rows that were `null`. The bound on gRPC requests that wait for room now covers every wait, on both interfaces. Sixteen scrapes run at a time.

That test then ended its node once, on 32 busy cores. On three, with the node starved, we saw no death, but a heap of under 200 MB live that grew from 408 to 604 MB within one collection, past a goal of about 490.
Decoding leaves 1 KB of garbage for each row, and Go stops holding back those who allocate once its collector has half of the CPU, which we take for the cause. So requests now wait to be read or decoded while
the heap is past both its limit and its goal. In four such runs each, its peak was 484 to 587 MB before, and 484 to 496 after.

**Test.** `TestManySmallBodiesOfManyRowsStayWithinTheCap`, `TestWorkWaitsWhileTheCollectorIsBehind`. The scrapes have none.

**Cost.** Past 4,096 requests that wait for room, further ones get `overloaded`. Each HTTP or gRPC call takes one more lock, which was not timed.
