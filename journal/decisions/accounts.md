# One account for each connection

## The problem

Beside its budget, a node had twelve limits on what callers may hold, each added for one bug, and four definitions of "too slow". Two limits did not shrink with a small node.
Bugs [303](../bugs/303-refused-calls-leaked.md), [305](../bugs/305-slow-readers-ended-a-node.md) and [308](../bugs/308-idle-clients-kept-a-peer-out.md) came through the gaps,
and two of them were made by earlier fixes.

## Options

| Option | Verdict |
|---|---|
| Three more limits | Each would count something that stands for memory, such as streams or calls, and leave the next gap. Not built |
| Charge everything to the budget | Answers that nobody reads would hold up all new work, and a call that holds budget would wait for more. Not built |
| Charge the connection | Chosen. It is the only thing that gRPC lets go of, so it is the only thing whose closing surely frees memory |

[The manual](../../internal/network/account/README.md) has the rules. The reasons for them:

- **A standing goes by what is called, and not by the role.** Without TLS every caller has every role, and many programs are given an administrator's certificate.
- **Calls and answers have separate rooms,** since a call keeps what it holds while it waits for room for its answer.
- **An answer with no room is dropped and read again.** Its size is not known sooner, and reserving the largest for each get would allow a few hundred at once.
- **The kernel keeps only 128 KiB for a caller.** With its default of megabytes, a slow reader's progress does not show for many seconds.
- **Streams of frames are charged in steps of 16 KiB,** so small answers seldom take the book's one lock.

## Figures

One run each on four cores of a busy machine. Those before are from the bugs' reports.

| Scene | Before | After |
|---|---|---|
| 900 gets of 1 MB, each read at 100 KB/s, from a node capped at 1 GiB | The node died in 6 s | 579 MB at most. 578 gets had ended after 60 s |
| A node restarts beside 3,400 idle connections to each peer | Out until they left | Healthy in 0.4 s |

## What went wrong

- A refusal at first closed stalled accounts until a quarter of the room was free, even if the refused request then waited and so said what it needed. Now those who wait set the amount.
- Scans that waited for a page were charged for an unread request, though theirs had been read. One connection was then refused long before its answers filled the room.

## Cost

A large answer is read twice on a node that is short of room. An answer keeps all its room until its frame has been written, so slow readers are served in waves. The rooms come on top of the budget's bytes. Large requests on their way in are still judged by the budget's own rule of pace.
