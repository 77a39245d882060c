# Rationing slow followers

**The problem.** Beside one follower that could not keep up, [a failover took 10 to over 30 s](../bugs/3102-failover-waits-behind-a-slow-follower.md). It had seconds of entries waiting, and the ranges that came to need it waited behind them.

**The choice.** Keep that queue at the senders. A store that says it is slow, and has left an entry unanswered for 0.4 s, is *rationed*. Each range that has a majority without it leaves it aside, and sends it
one append with all that has committed, twice a second at most. Each store has a window of such portions. That grows while they are answered within 0.2 s of twice the quickest, and halves otherwise.
A range recalls the follower at once, outside the window, if another is silent or a second late, or if a request waits for ready followers. Portions are plain appends, so no format changes, and older nodes take them.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Let needed ranges pass the slow node's inbox | Most of the queue is in sockets. The node would still decode all of it |
| Set the follower aside until a range needs it | It would be minutes behind at the failure, and never current, so no upgrade could go on |
| Set it aside in each range that finds it 0.5 s late | The queue would settle at 0.5 s, and an election takes five trips through it |
| Use the 32 turns of recalls | Too many for a node that is swamped, and too few to keep 3,000 ranges current over a slow path |
| Ration any follower that is late | Under an even overload all are. The verdict already compares a node with its peers |
| Treat a rationed follower as never current | It is current by the usual rule, of each entry within 2 s. A drain beside it could otherwise never end |

## Measurements

Nine nodes shared three cores, with 3,000 ranges and 30,000 calls a second, and one was robbed of 90%. It got 0.06 to 0.1 cores. Other work kept the machine's load between 40 and 190, so single runs are rough.

| Step | Slowest write after a kill, s |
|---|---|
| Before | 15.5, 16.9 |
| Rationing alone | 10.7, 4.9, 2.7 |
| Timers allow for the slow voter's pace, and a new leader supplies what it lacks | 3.9 |
| The slow node finds the dead one silent | 4.8 |
| The first claim is not repeated at each tick | 2.2 |
| All, in turn with release `901ef8be` | 1.4, 2.3 and 1.2, against 9.5, 9.5 and 3.7. In the last two of those, over 60 ranges had no holder 30 s later |

On simulated time rationing alone takes the slowest write from over 25 s to 0.3 s. For safety, 152 seeds of the simulator ran with every second follower rationed by force. They sent 40,000 portions, and passed.

## Wrong guesses

- **That the queue was the whole cause.** A trace of single ranges showed candidates that threw each vote away 20 ms before it came, and a voter that never found the dead holder silent.
- **That a store's backlog tells how late it answers.** It was zero at a node that stood still for 135 ms in every 150.
- **That the slow node should hold no calls while its loops are late.** After a zone's loss the slowest write took 16 s with that, and 18 s without. It was taken out.

## What is left

- **The loss of a zone.** All 1,000 ranges of the slow node then need it, and some had no holder until the zone came back after 15 s. The slowest write took 18 s, against over 30 with the release. Only 27% of that node's CPU went to its loops, and about 40% to clients' hedged reads and calls that looked for a holder.
  Clients do not know which nodes are slow. They should, and ask those last. Needed ranges also send each entry by itself, where one append at a time would bound the queue.
- **A kill mostly takes 1 to 2 s, and not one.** Finding the holder silent and electing another take about eight of the slow node's turns to run. Eight later runs took 0.7, 2.0, 7.8, 1.5, 0.9, 1.7, 1.5 and 1.7 s. The slow one was not traced. In two more, the rate was not carried even before the kill.
- **A follower that lags but is not found slow** is not rationed. Nor is one in a range of five voters that has an absent one, since a leader sets only one aside.
- **Commits that are slow, and not lost,** can still fill `DB.Go`. So can calls for a lost range while they wait for credit on their first pass. That took up to 7 s when 4,096 had to have joined the search.
- **[A holder that stays swamped](../bugs/3102-a-swamped-node-stays-swamped.md)** while it uses more CPU than its peers still counts as busy. So it is not proven that the fleet's collapse is fixed.
