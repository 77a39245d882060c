# The manual, tried by a newcomer

A reader who had not seen the project had the README, `docs/` and the changelog, and real processes on two cores of a shared machine. Each trial was made once, at `2d5ec532`.

| Trial | Set-up | Result |
|---|---|---|
| Name the slow node, the hot key, its caller and a row's writer | Three nodes with TLS, and four callers. A script of the reader's drew all four answers at random and kept them to itself. It paused one node for 200 ms of every 220, and sent 8% of some 460 writes a second to one key of 500 | After 20 s, `status`, `top` and `history` gave all four rightly |
| A lost zone | Nine nodes in three zones, 35 ranges. One zone was killed, and 13 s later another node was killed and started again | All rows could be read 6 s after that start. Three new nodes and one `node decommission` made the cluster healthy |
| A planned switch | Two clusters of three with TLS, and a link every 5 s | The fingerprints agreed. The standby had the rows' authors, refused a certificate that the primary had revoked, and gave its lag as a metric |

What the reader stumbled on, all since mended:

- The standby's first example failed, since its schedule had not yet made a backup.
- The switch left hourly backups, which would have put the next standby an hour behind.
- The runbook said that a crash beside a lost zone always needs an operator, and the limits that there is no standby.
- The account of seals did not say what danger they meet, and used *farewell*, *keeper* and *ticket* before it explained them. "Who waits for whom" did so with *replay* and *rank*.
- The events were hard to read beside a standby: [bug 560](../bugs/560-events-buried-by-a-standbys-routine.md).

The accounts of a handoff and an aborted import needed no change, and that of one old disk only a mention of seals.
