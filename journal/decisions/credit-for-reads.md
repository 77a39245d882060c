# Credit for reads, apart from that for commits

## The problem

[On a fleet](credit-on-a-fleet.md#on-the-fleet), a sound node whose commits waited for slow peers cut its one credit, and cached reads then waited in their clients for seconds ([bug 2781](../bugs/2781-slow-commits-hold-reads-back.md)).

## Options

| Option | Why not, or what it does |
|---|---|
| Never cut for commits that wait for peers | A commit's time does not tell a slow peer from a queue, and a follower's overload shows only there |
| Reads use no credit | Reads from the disk, and cached ones on a node that is short of cores, would have no bound |
| Reads go first in the one window | Commits that are under way still fill it, for 0.4 s each |
| **Two windows, each with its own credit** | Late batches cut both. Late commits cut that of reads only as far as the node's timer is late too |

- **The first read of an `Update` waits with the commits.** Otherwise transactions would begin freely and queue at their commits, with ageing snapshots.
- **The backlog is judged whole, and also without its reads.** It counts as growing from a sixteenth of what is sent, so among nine reads for each transaction, half as many transactions again would never be shed.
  We first judged each window only by itself. Each of 200 small clients then had half the growth, under the 64 calls at which it sheds. One run of three failed `TestBurstInAClientThatIsShortOfCPULeavesNoTrace`, with 42 prompt transactions a second.
- **`DB.Go` gives spare places to a node's lagging commits,** as it did for a lagging node. They would otherwise fill its 16,384 places and hold reads back there.
- An older client keeps one window. An older node's credit stands for both, so it may get twice as many calls until it cuts that.

## Timely transactions

[Bug 3001](../bugs/3001-few-timely-transactions-in-an-overload.md) was still there with two credits. `go test ./test/overload -run ThreeTimes -v` ran with each rule, four at a time on eight cores each of a machine that ran nothing else.
All 20 runs passed. The figures cover the whole burst of 10 s, of which clients take 2 to begin shedding.

| A late timer ends the tolerance at once | Prompt transactions that were timely, % | Prompt ones for each 100 calls of capacity |
|---|---|---|
| Never, as before | 3, 5, 6, 7, 9 | 53 to 70 |
| With under a tenth of the cores idle in the last 0.1 s | 21, 32, 39 | 50 to 52 |
| **The same, averaged with a half-life of 0.1 s** | 13, 22, 27, 32, 33 | 44 to 53 |
| The same, with one of 0.4 s | 18, 19, 31, 33 | 39 to 49 |
| With 0.1 s, and no [least credit](../bugs/3000-slow-followers-stopped-all-commits.md) while the timer is late | 7, 12, 20 | 52 to 61 |

The second row, and the last, failed the model of a robbed node with a backlog, which served 65 and 69% of its capacity where 70 is asked. Ending the tolerance whenever senders are held back with no idle cores failed three of the model's tests.

**The price** is about a sixth of the prompt transactions. The last release's rule had 20 to 46% timely, on other machines. Nearly all reads are now served in such a burst, two thirds of them in time.
