# Trying the command line

Every command was run against real processes: healthy, with a majority killed, with a full disk, and under Ctrl-C.
No answer was wrong. What was wrong was said about failures, which tests of healthy clusters never saw.

| Found | Now |
|---|---|
| A split, drain or setting that timed out exited 1, which promises that nothing was applied | It exits 4 |
| Ctrl-C during a scan said that a range was unavailable | It says that it was interrupted |
| `dev` ignored `--certs-dir`, and `--timeout` ended the cluster | TLS throughout; the timeout bounds the start |
| `dev` could not reopen a cluster from which a node had been decommissioned | It leaves that node out |
| Two `dev --port 0` picked the same port, since a port is free until its node starts | Each claims its block by UDP |
| `--listen 0.0.0.0:7400 --insecure` was refused without `--advertise` | It has a default |
| A restore took a 1.5 GB disk from 94% to full within the second between two checks, and the node panicked | It exits with one line, and the check is quicker: see below |

A disk was measured once a second, and a full one was gossiped with the next sign of life. On three 1.2 GB file systems, imports then
stopped two nodes, and writes of 1 MB filled the disks so far that a delete hung. Nodes now look again as soon as writing 2 GiB/s
could reach the limit, down to every 10 ms, and spread the news at once. In one run each of both loads on 0.9, 1.2 and 2 GB,
all ended in `disk_full`, no node stopped, and deletes went on. Flushes still took one disk to 99%, so a smaller one can fill.

A wrong guess for the runbook was that deleting rows frees a full disk. After deleting 240 MB and setting `history` to 5 s,
the full node's engine had not shrunk 48 s later. The runbook therefore leads with more space, or another node.

The pages' own shell blocks are what the tests run, so a page cannot drift from the program.
