# Liveness, ceilings and old disks

Leases rest on support between stores (L2–L4), so that idle ranges send nothing. The same heartbeats
check disks (R4) and clocks (T1).

## One write a tick

Storing each grant before answering would cost 120 writes a second with 30 peers, and put a sync into
every round trip. Instead a store writes one note every 250 ms with a single bound on all ceilings,
and answers from memory with the lesser of the request and that bound. Epochs need no write: they
begin with the count of starts. The price is paid after a restart, when the bound stands in for every
grant and lies about 2.3 s past the last note.

With 31 tables on real logs in one process, and channels for a network, an idle node used 0.41% of a
core (32-core Xeon virtual machine, ext4, 5 s, under other load). Sockets are not in that figure. The
state machine's share is 145 µs a second (`BenchmarkIdleSecond`, divided by 31).

## How far the bound may rise

The bound never falls, so one bad reading could stall failover for as long as it was wrong. Following
the store's own clock trusts that clock, and following requests trusts every peer's. It follows the
lesser of its own clock and the highest recent request.

With no peer heard, that rule would freeze the bound and stop a range whose only voter is here. So the
last agreed value moves on with the monotonic clock. The note also says whether the store had peers,
or a wild clock would count as alone in the moment between a start and loading the ranges.

Limits: a store that shares no range, such as one that has just joined, has only its own clock. Two
clocks that are wrong together can raise the bound. A store that restarts while all its peers are
away lags by its downtime until it hears one.

## Old disks

Comparing positions alone fails, because an old disk that runs unchecked for a while writes past the
position its peers remember. Comparing counts of starts fails in the same way. So an incarnation has
random bits, and a disk presents its lineage: its earlier incarnations and where each ended.

**The guarantee.** A position counts a log's syncs, and every batch carries its sender's. Suppose P
remembers that S reached position n in incarnation i. If S starts from a disk on which i never ran, or
ended before n, then P never supports it or admits its range messages, and S stops once P's answer
arrives. That holds however often S restarts first, within the limit below. A disk that kept all it
synced is never called stale, whoever crashes and however late a heartbeat comes: a verdict names the
incarnation that it is for.

**Its limits.**

- P stores positions once a tick. If P crashes, it forgets up to 250 ms of them, plus one sync. A loss
  that small at S, together with crashes of all who saw it, goes unnoticed.
- Only a peer that heard of the lost writes can object. S may pass the check of a majority made of
  itself and peers that were cut off at the time, and take part until it reaches one that knows more.
- A lineage holds 256 incarnations. For an older memory, P only checks that n is at most the oldest
  end listed. An old disk that restarts more than 256 times unchecked can pass.
- Only the log is checked, not the data files beside it.
- Restoring every node from copies of the same moment, resuming a machine with its memory, and running
  two copies of a disk at once are not reliably caught.

## Clocks

A sample bounds a peer's offset within its round trip, and only an offset surely beyond 250 ms counts
against a clock, so a slow network condemns nobody. Samples are kept against the monotonic clock; a
jump of the store's own wall clock shows at the next tick. One against one is no majority, so a bad
clock with a single peer in reach keeps serving. Requesters rely on 1.76 s of the 1.8 s granted, which
covers monotonic rates that differ by 2%.

## Testing

`TestRandomFaults` mixes delay, loss, duplication, slow disks, restarts, drift and clock jumps, and
checks the promises after every input. It passed 800 seeds. Of ten deliberate breaks, the tests caught
nine. They missed a late answer bringing back an earlier epoch, for which there is now a check.
