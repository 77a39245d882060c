# One history serves

## The problem

A range served whenever most of its replicas agreed. That is not enough after `recover`: the nodes that it gives up can be such a majority ([2105](../bugs/2105-lost-nodes-served-on.md)),
and so can nodes that have missed a revocation ([2113](../bugs/2113-cut-off-nodes-took-a-revoked-certificate.md)). Five places each decided a part of whether a node may serve. They now gather facts, and `serving.Facts.May` decides.

The options below were weighed by reasoning. Only the chosen ones were built, and the lease's length was not tuned by measurement.

## Drawing the run

| Option | Why not, or why |
|---|---|
| The tables' holder draws | During an upgrade it may run the old release |
| A row in the tables decides between two draws | It is a write, so a cluster with full disks could not even read after a restart |
| The ID in each member's record | Old nodes keep fields that they do not know, and would save it |
| **Any node draws, after a read of the tables and a call to every member** | Chosen. It says that it draws before it calls, so of two that reach each other one gives way. Nodes take turns by number, or 1,000 would make a million calls |

The later of two draws stands. A node that was cut off or paused may still have the earlier run, so it uses that only under the lease, and after 2 s of standing still only once it has asked three peers.
The drawer could instead wait out the lease of every silent member. That would close the remaining window, in which a node that was cut off for less than its lease uses the earlier run until its next exchange. It would also add 13 to 31 s to each
start beside a dead node. In that window an answer is only wrong if two disks of a range were put back while another node ran on, which is outside the promises.

A run begins at the tables' time of the draw. A cluster's first run begins at zero. While old nodes run, a first draw reaches back by the uptime that they gossip, so an upgrade fails no transaction and no held import.

## The members' lease

| Option | Why not, or why |
|---|---|
| A majority of members at the start only | The lost nodes can be that majority, and need not restart |
| Messages of its own to half of the members | 500 calls from each of 1,000 nodes, and old nodes would not answer |
| **The ages of gossip's signs of life** | Chosen. No new message, and old nodes count. It is recounted once a second, which takes 61 µs among 1,000 |

Among 300 simulated nodes, the news of half was never older than 4.5 s, against a lease of 23 s. Asking for the lease and the run costs a request 41 ns on a busy machine, for one reading of the clock.

Half, and not most, lets a cluster of two and one of two zones survive a loss. So it is `recover` and a revocation that need more than half.

Ages leave out the time in transit, and a call can wait in a paused node's buffers for any time. So a call that comes over 3 s after its partner's last is aged by the delay, and `recover` waits 5 s beyond the lease.
At first a node without the lease refused every request. Clients then no longer heard that a range lacked its majority, and blamed a single node. It now redirects whatever it would have redirected.
Gossip's calls time out after 2 s, which a starved cluster may miss while its ranges still work. So heartbeats keep a lease that is held.

## The new identity

With half of the members lost or more, the lost nodes cannot tell a recovery from a dead minority. The operator's word is then an assumption, and a new ID limits the harm if it is false: the two sides refuse each other, their clients and their backup URLs.
We weighed keeping the public ID and only barring the lost stores, which would spare operators a new URL and a restart of their clients. Two clusters would then write to one URL under one name.

The ID changes when the share is carried out, after the store has saved its earlier IDs, so a second plan can complete a first that was interrupted.
The first attempt forgot that the engine and the log each carry a label with the ID, and the survivor took its own store for another's. Labels now match earlier IDs too.
