# Comparing replicas

**Problem.** The engine and the steady replication are our own, and only tests compared what replicas held.

| Option | Verdict |
|---|---|
| An entry in the log, at which each replica hashes all its stored bytes | Covers records too. But it wakes idle ranges, pins tables for as long as a paced reading takes, and forbids replicas to drop garbage at different times |
| A running sum in the replicated state | Costs every write, and checks what was applied, not what the engine still has |
| Digests of what reads can see, a page at a time | Chosen. No entry, no format, and nothing on the path of writes |

The holder first reads the keys as an export does, so that no version at or below that time can follow. It names its applied index and its oldest readable time. A follower that has applied as much, and has
not collected further, must have the same visible versions between those times. A page may end within a key, since a hot key's history can be of any size.

Findings are rows of a system table, so they outlast restarts and lease moves. Nothing is repaired unasked: two replicas can share a fault, since one may be a copy of the other, and a repair destroys the evidence.

The simulator compares replicas throughout its faults, and any difference fails the run. That tests both the replication and that a check raises no false alarm.
