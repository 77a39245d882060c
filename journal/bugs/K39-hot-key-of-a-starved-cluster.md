# K39. A hot key's calls wait long in a starved cluster

**Found by** drills, as [bug 80](080-long-calls.md). **Open** in part.

**How it showed.** Six nodes, a standby and their clients shared four cores of a crowded machine. Transactions on the hottest keys waited 5 to 7 s while the cluster was healthy. Most turns at a lock took 25 to 80 ms.

**Fixed.** [K43](K43-handoff-failed-a-hot-keys-queue.md) and [K44](K44-backlog-broke-its-own-chain.md) made runs repeat. [Bug 1940](1940-lease-moves-starved-hot-keys.md) had some transactions wait far longer than the rest.

**Left.** 48 callers each lock one of four keys, in as many ranges, and write three. Any two overlap, so they commit one at a time. Where a put took 30 ms, their median wait was 3.8 s and the longest 6.0 s.
That is mostly the queue's length. But a commit that gives way loses its place at its anchor, so what it read is soon overwritten. By reading, it then still prepares its parts before it learns that.
In the simulator a turn takes 190 ms, against about 100 without the read.

**Tried.** Every transaction that had given way [booked](../decisions/bookings.md) its keys, and not only those with over eight parts. In two runs each, the longest wait fell from 10.1 to 8.4 s, for eleven more requests a commit.
It was not kept: most of the waste stays, and a dead coordinator's bookings would hold up ordinary transactions for 2 s. A function that locks all three keys waits 16 s.

**Test.** `TestCallersThatMeetInSeveralHotRangesWasteFewTurns` is expected to fail.
