# Scopes and revocation

## The problem

Every certificate reached all keys, and one that leaked meant a new authority for everyone.

## Where a scope lies

| Option | Against it |
|---|---|
| Grants in one of the cluster's tables | They are in no backup, and disks that are put back undo them |
| A critical extension in the certificate | The last release would refuse it, but so does Go's own check at the handshake, which would have to be replaced |
| **The unit `limited-ROLE`, and a URI for each prefix** | A change needs a new certificate |

The last release finds no role in such a unit. A certificate that has only one of the two marks has no role, since releases would differ on it.
An administrator cannot be scoped: jobs, backups and ranges are shared by all keys, and each would need its own rule.

## The paths that skipped the old check

| Path | Now |
|---|---|
| Gets from memory, and relayed gets | One outside the scope takes the long way, and is refused there. A caller with no scope pays one comparison |
| Forwarded requests, which reach the holder with a node's role | The first node checks them |
| gRPC, HTTP and the batched stream | Reflection takes every field of bytes but a value for a key, so a new field is checked unasked. Gets of many keys were added meanwhile, and needed no change. Only scoped callers pay for that |
| Own IDs, whose outcomes hold values | The anchor ends in a hash of the caller's name. Hashing the name into the digest was simpler, but would still let one team probe and bar another's IDs |
| Ranges' bounds, in lookups, redirects, scans, news of moves and hints | Moved up to where the scope goes on. Giving no routes would cost every request a second hop |
| A store's idle keys | Not told beyond the scope |

Locks need only the right to read, since a transaction that keeps losing locks its reads. So a writer can delay those who write under its `--read-prefix`.

## Revocation

Short lives would need an issuer that is always there. A list in the policy needs nothing new: gossip spreads it, each node saves it, and each connection was already judged every second.
A revoked certificate gets none of the 2.5 s of grace that an expired one has, which leaves that time to gossip. Entries are never dropped for their age, since a wrong clock could then readmit one.

A blob server could have asked the nodes, but it must work when they are gone, and its certificate cannot call. It reads a file.

None of the rejected options was built or timed.
