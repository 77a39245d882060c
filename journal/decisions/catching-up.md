# A node that returns

## The problem

At 160,000 requests/s and more, the main job had a second outage of 1 to 3 s each time that a killed or cut-off node came back. Timers in
the loops showed the *healthy* nodes stopping for 500 to 900 ms. All 750 of each one's leaders found their follower behind in the same
moment, and read 550,000 entries back from the log, one system call each, on the loops that also commit. Credit fell to three calls.
While the node was away, every range had also left the steady state, so each handoff was an election.

## Options

| | For | Against |
|---|---|---|
| Keep more of the log in memory | No new rule | Only the reads get cheaper, and only for a short absence |
| Resend from a goroutine of its own | The loops stay free | Raft reads its log inside `Step` |
| **Set the follower aside, and recall a few at a time** | The group stays steady without it; the pace is one limiter | A range has two current copies for some seconds longer |

A steady leader sets aside a follower that is out of touch or refuses an append. Its store recalls them at 50,000 entries a second, and
at once if the other follower fails. A store gets no leases while any is waiting.

## Result

One run each at 170,000 requests/s, on 18 cores of a busy machine. The reads' p99 in ms, for each second from the restart on:

| | |
|---|---|
| Before | 459, 3,932, 3,670, 2,359, 1,442, 426, 23 |
| After | 7, 9, 7, 12, 10, 10, 8 |

## What was left after a partition

- The deposed leader's old appends arrived late, and started a Raft node in every replica that got one, which recalled its follower
  unpaced. A steady replica now answers them by itself.
- That answer is an acknowledgement of index zero. If it reaches a leader of the same term that is still probing, etcd's Raft takes it for an
  empty log and asks for a snapshot. Forty of those stopped the returning node for 2 s. Such answers are now dropped.

## Also found

The log was cut whenever one segment could go, which under this load was every three seconds, and each cut forces a flush. It now waits
until it has grown by a quarter.
