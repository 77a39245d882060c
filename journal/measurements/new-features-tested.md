# New features, tried together

A model that wrote none of the code tried to make what is new since `72cf4eef` lose confirmed data or answer wrongly, on the real programs and by the manual.
The runs were of `fb4efa02` to `58c4ae1d`, on five cores of a machine at a load of 70 to 300. Each took one to three minutes, with under half a million rows. So they can show a bug, and not that there is none.

## Method

Every node was its own process, and so was the blob server. The rig was a throwaway program on the public Go client, and shares no code with the fault suite.

- **Load.** Eight callers moved money among 100 accounts, four of them hot, with puts, deletes and `tx.Add`. Each run of a transaction also wrote a key of its own, which shows whether it applied.
  Others made gets, scans and `View`s, and followed the feed by cursors. One made imports, deleting imports, replacements and purges, held each, and aborted half. In most runs leases moved, and ranges split and merged.
- **Check.** The feed gave the history. Each acknowledged transaction had to be in it once and whole, with reads that fit the state before it. No failed run or aborted import could be in it, nor any version that nobody wrote.
  Each get had to be fresh, and each snapshot equal to the history at its time. A standby's versions were compared with the primary's, one by one.
- The check itself was not tested with planted bugs.

## What broke

| Bug | What happened |
|---|---|
| [520](../bugs/520-reads-of-lost-writes-passed-as-unchanged.md) | A transaction read a balance that was then lost with the primary, and committed on the promoted standby. A restore makes every row newer than such a read, but a standby keeps the old timestamps. The same commit passed after `recover --keep-partial`. Fixed: at `58c4ae1d` both get `conflict` |
| [521](../bugs/521-revoked-at-a-start.md) | A revoked certificate worked for up to a second after a node's restart. Fixed |
| 522 | The thin clients do not read the file `revoked`, though the manual said that all clients do. The manual is mended, and the clients are not |
| 523 | A node that was down at a revocation served that certificate for up to a second after its return: 117 commits in one run, and 3 on an empty disk. The manual now states the limit |
| 524 | A promoted cluster refuses the times of its lost period, but its new backup answers for them, also to `backup changes --since`. Open |

## What held

| Tried | Runs | Also compared |
|---|---|---|
| A standby across new full backups, expiries and compactions, while its nodes are killed, paused and stopped. Promotion with a node killed, while imports and purges go on | 3, one with TLS | 108,000 versions with their authors, a follower of the standby across the promotion, and restores |
| Promotion `--as-applied` just after a link of 400,000 rows and a purge appeared, with the storage frozen and a node dead. Then its return, a backup, a purge and a power cut | 1 | Every row through each node |
| A standby that is paused at times, while the primary widens its backup, restores in place and into prefixes, reverts, purges and expires | 1 | Fingerprints and all versions after each step |
| All of a standby's disks put back three times, and a power cut during its promotion | 1 | Every row through each node |
| All of the primary's disks put back; `recover` of the primary, and of the standby | 4; 2 and 1 | The standby stopped, and `--as-applied` gave the state at the printed time |
| A backup with a flipped bit, a lost manifest or a lost pin, or put back, or deleted whole, or joined after 200 links | 8 cases | The standby went on exactly, or stopped and refused a plain promotion |
| `history` of 10 s on both clusters, each with a node away for 35 s, twice. Then the storage down for 30 s | 1 | Every row through each node, and restores |
| A crash beside a stopped or dead node, with the disk of either put back, and the third node lost as the absent one returns | 14 rounds on three nodes, 5 on six | Ranges went on, except beside an old disk |
| Replays and counters without pauses, with ten lease moves a second and crashes | 1 | 10,552 transactions, which ran again 9,445 times |
| A flipped byte or 4 KiB of zeros in a log, side file, table or manifest, of a running, stopped or killed node | 23 times | Every row through each node, and `range check` |
| 109 imports, purges and replacements of up to 60,000 rows, 31 of them aborted, with `history` of 4 s and nodes of both clusters away for up to 20 s | 1 | Every row through each node, against a model |
| 887 thin imports among 300,000 rows, many with one key that exists, or is written while they are held | 1 | Each failed or skipped as it should, and a standby had the same rows |
| A restore of all keys into a primary that a standby follows; a promoted cluster's first backup, starting within its lost period | 1 each | Outcomes under own IDs; the backup succeeded |
| An upgrade from `72cf4eef` a node at a time, with kills, a held import, a schedule and a feed. Then a standby of that chain | 2, one with TLS | Restores to random times, in the second |
| Nodes that go back and forth between the two releases, 14 times, before the upgrade ends | 1 | Eight restores. No node served a scoped certificate outside its prefix |
| Python, blocking and asyncio, with timeouts of milliseconds and cancelled tasks, while nodes fail; its reads of a standby | 1 | 3,612 commits, and 1,424 unknown outcomes |
| Java likewise, with interrupts | 1 | 5,525 commits, and 1,463 unknown outcomes |
| Python against a dictionary: binary keys, large values, and paged scans of a run's own writes | 1 | 2,229 reads |
| A scoped certificate against 25 commands and HTTP calls, eight odd prefixes, and own IDs of three names across a promotion | 1 | A revocation also closed a Python stream and its feed, and reached the standby |

## Not tried

Partitions other than by pausing a process, wrong clocks, the loss of unsynced writes, zones, full disks, and the TypeScript client.
These runs missed bugs 570 and 590, which were in the code at the time, and were found by other means.
