# The followers of one program share their requests

## The problem

A tracking site follows one key for each open page. Each follower made two requests twice a second. With 10,000, four cores were nearly full, versions came 8 to 12 s late,
and [some followers ended](../bugs/310-follow-ended-under-overload.md).

## Options

| Option | Verdict |
|---|---|
| Tell users to follow one prefix and fan out | Each would write buffers, and lose a cursor for each consumer. Not built |
| One shared feed, with a queue for each follower | A slow consumer needs a bounded queue and a way to catch up, and one unavailable range stops all. Not built |
| Rounds: those who wait for their next period have it read together | Chosen. Nothing is kept between rounds, and any failure only sends a follower back to reading for itself |

Up to three followers read for themselves. A range with over four followed spans gets one export, which also reads the changes between them.

## Figures

`bench followers --duration 11s`: three nodes, 10,000 keys in 100 ranges, 50 uneven writes a second, each checked to arrive once. Three turns of each, alternating,
with the nodes and the client on the same four cores of a busy machine. The client's time includes the writes.

| | One follower of all keys | 10,000 of one key each |
|---|---|---|
| All nodes, % of a core | 25 to 27 | 23 to 28 |
| The client, % of a core | 5.4 to 5.5 | 21 to 23 |
| From commit to delivery, median, ms | 251 to 252 | 270 to 277 |
| The same, at worst | 505 | 541 |
| Until all have started, ms | 3 to 12 | 232 to 293 |

The nodes cannot tell the two apart. The client pays about 8 µs for each resolved time, of which it hands out 20,000 a second, each with its own cursor and to its own goroutine.
