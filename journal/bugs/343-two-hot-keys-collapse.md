# 343. Transactions on two hot keys collapsed under overload

**How it showed.** Found by an independent trial. Updates that locked two of four keys at once fell from 250 commits a second to nearly none at twice that load.
Other kinds of caller turned out to collapse too, each for its own reason.

| Caller | Cause | Fix |
|---|---|---|
| `GetManyForUpdate` | Each lock passed over late waiters by its own measure. A transaction got one lock, was passed over at the other, and kept the first until its deadline | A client takes the locks of keys that it knows to be contended one by one. A lock that passes over anybody prefers a waiter with half its time left |
| `Begin` with `Get`, retried by the caller | No run knew of the last one, so none took locks: 426 runs for each commit in the simulator | Its gets queue for the keys on which the client's transactions have lately lost, until one locks such a key without writing it |
| HTTP, with locks | The holder knew no deadline, so each lock went to a caller that was about to leave | A lock takes the patience of the last caller that left for that of the others, for a second |
| HTTP, without locks | 60 runs for each commit. Its reads cannot queue, since nothing tells them from reads outside a transaction | The node tells the losers on a key of their conflicts one at a time |

A call is sent back after a second, and then looked like a newcomer with little patience. A waiter's time now counts from its transaction's beginning.
A part under a caller's own ID that is already stale no longer queues for a lock to learn that.

With all that, HTTP callers with locks still collapsed in one run of about twenty. A lock ran out while its owner waited at its second lock behind older callers, or for credit that the waiters had used up.
So a waiter with other locks now goes first, three times in four, and a node sends the reads of a contended key before new work. In 75 runs they then kept 84% or more.

**Wrong guess.** We first blamed the doomed first runs for the collapse over HTTP. Failing those early changed nothing there.

**Tests.** `TestNoCollapseOf...` in `test/sim`.
