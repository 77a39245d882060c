# The blob server

## Who may call it

| Option | For | Against |
|---|---|---|
| Check AWS signatures | Any S3 tool works | A second kind of secret on every node; TLS is still needed; a verifier to write |
| The cluster's certificates | Nodes and commands already have them, with roles and reloading | Other S3 tools need a client certificate |

Certificates were chosen. The server has a role of its own, because a node's certificate on the machine with the backups
would let that machine read and change the live cluster. Its cost is part of the figures in [security](../../docs/tasks/secure.md).

## Syncing without a lock

Nobody may learn of an object that a power loss could take away. The first server held one lock across each directory sync,
made readers wait for it, and synced every parent directory at each write. Now each directory counts its changes, and
whoever has looked at one with unsynced changes syncs it before answering. That also closed a hole: after a server was killed
between a rename and its sync, the next one showed the name at once.

`go test -bench Puts ./internal/backups/blob/blobserver`, with 20 writers of 256 KiB on a busy machine, in turn:

| | MB/s in three runs |
|---|---|
| One lock | 467, 471, 371 |
| Counted changes | 892, 768, 520 |

## Web pages

A site can point its own name at 127.0.0.1, and its pages' GETs then carry no `Origin`, so only `Host` gives them away. Refusing every name
would have stopped the backups of clusters that reach an `--insecure` server through DNS, and a flag that lists names would have stopped them until it was set.
Waybill's own requests therefore carry a header that starts with `Sec-`, which no page may set, and may use any name.
