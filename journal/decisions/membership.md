# Membership and rejoining

## The problem

Nodes must find each other with no master, at up to 1,000 nodes. And a node that returns with an empty
or old disk must not keep the promises of the disk that it had: its votes, its acknowledgements and its
ceilings are gone (R4).

## Who is in the cluster

| Option | For | Against |
|---|---|---|
| Every node reads a system table | One source | Finding the table needs the members. Signs of life would load one range |
| A gossip library such as memberlist | Well tried | A second port and protocol to secure and to simulate; the load counts would need a layer on top |
| Gossip over the existing gRPC port | Same dialer, same future TLS | About 500 lines of our own |

We chose the last, on reasoning; the others were not built. Only the grant of a node number or a life is
a transaction, since that must be unique.

Each node calls three partners twice a second, and both sides send what changed since their last
exchange. A change of address, state or life goes out at once. The period of a sign of life grows with
the cluster (5 ms a member, at least 500 ms), which caps new records at 200 a second a node. Records
carry their age, or else a restarted node would take a dead member's last record for news.

On simulated time with 24 nodes, a new member is known everywhere within a second. With 30 processes on
one machine, all were live 365 ms after `init` began (one run). Nothing larger has been run.

## Lives

A store ID is a node number and a life. The alternative, a new node number for each new disk, leaves a
dead member behind each time, and the cluster must wait out its five minutes before it rebuilds. A
superseded life is known to be gone, so rebuilding starts at once.

Ending a life is the dangerous step, so it has these guards:

- An empty disk is recognised by its address. A mistyped `--advertise` would then end a healthy node's
  life, so the granting node calls that address back and compares a nonce.
- A copied disk at another address would end the original's, so the granter first asks whether it still runs.
- Files are set aside only after the grant, and by renaming. The identity lies inside the renamed
  directory: with it outside, a crash could pair the new identity with the old data.
- A disk that a peer found to be old is marked so at once. Otherwise a restart while that peer is away
  could bring it back.
- The engine and the log each carry the store's name, since either starts afresh in an empty directory.

gRPC fixes a server's services before it serves. Rather than have every service look up the current
store on each call, each life has its own server, and the listener hands connections to the current one.

## Reconnecting

After a silent partition TCP waits out a back-off about as long as the partition, and gRPC's keepalive
cannot be set below 10 s. So the heartbeat stream asks for an answer twice a second and gives up after
1 s, taking the bulk stream with it. The bulk stream cannot judge so quickly, since a large batch looks
the same as a dead path. A new attempt to connect starts every 250 ms without waiting for earlier ones.

## Figures

Three processes with 1,504 empty ranges on a 32-core virtual machine that was busy with other work.
Single runs, so they show only the order of magnitude.

| Step | Result |
|---|---|
| `init`, to three replicas | 0.3 s |
| 1,500 splits, by bisection | 0.5 to 0.9 s |
| Lease transfers through the Go client, 16 at a time | 3,200 a second, p99 12 ms, no failure |
| SIGTERM of a node with about 500 leases | 0.6 s |
| All ranges served after a kill, a pause, or a crash of all nodes | 2.0 to 2.1 s |
| Healthy again after an old disk; after an empty one | 7.6 s; 14 s |
| Idle node | 1.7% of a core by profile, 3.6% by process time |

## Bugs and wrong guesses

- Attempts to connect first ran in rounds of eight, and a round waited for all of its attempts to time out.
  That left a gap of up to 2 s with no new attempt. A test over ten lengths of partition failed for four.
- Heartbeats have their own connection, so a store's first range messages can overtake the heartbeat that
  admits them. A stream now waits up to 500 ms in all for that, before it drops anything.
- A node that was restarted right after `kill -9` found its port still taken, and exited. It looked like
  a failure to rejoin. `start` now waits up to 2 s for the port.
- Under the race detector, Go 1.26 crashed in `time.AfterFunc(0, ...)` inside a `synctest` bubble, which
  gRPC's `bufconn` calls for each connection. Timers that are already due run on the caller's thread with
  one race context for the whole bubble, which is the likely cause. The tests use `net.Pipe` instead.

## Every node has a caller

A test that news reaches 24 nodes within a second failed in about one run of 300. Only callers push news, and with two partners drawn at random a seventh of the nodes have no caller.
Three such in a row took three intervals. One partner is now the next live member in order. News then reached all within 250 ms in 100 runs of 100, and before in none of five.
