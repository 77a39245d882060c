# K76. Three fixes rest on causes that were not proved

**Found by** a reading of the journal.

| Bug | Tried | Verdict |
|---|---|---|
| [357](357-node-stopped-with-its-leases.md): 71 requests failed in a rolling restart | That drill once, with nine nodes and 3,000 ranges on three busy cores. None failed, and the slowest took 0.5 s | Not reproduced, at a smaller size than the first run's 24 nodes |
| [773](773-idle-follower-could-not-be-compared.md): `range check` failed on an idle cluster | The tester of power loss and full disks ran it in six records of faults, and it agreed in each | Not reproduced |
| [471](471-slow-peers-missed-the-roll.md): ranges waited for a stopped node | Nothing | Still unproved |
