# Plain frames instead of gRPC streams

Requests and Raft messages first went over gRPC streams, already in batches. A node's profile at 80,000
requests/s gave 17% to the scheduler, 8% to gRPC's writer goroutines and 5% to its readers. gRPC passes each
message through one more goroutine at either end, and on a virtual machine a wake-up costs more than a read.

The other side is a stream of length-prefixed frames, whose users read and write the socket themselves. Commit
d96d0cf has both: `grpcKinds` in `internal/network/rpc/overgrpc.go` names the streams that go over gRPC, one frame to a
message. Commit a18ff74 removes the loser.

Three builds of ae179af ran in turn, three times, on a quiet 32-core AMD EPYC virtual machine:

```sh
taskset -c 12-31 waybill workload ledger --nodes 3 --node-cpus 0-11 --shipments 300000 \
    --mix simple --quiet --rate 150000 --duration 6s
```

| Between nodes | From clients | Row operations a core-second | Read p50, ms | Client CPU, s |
|---|---|---|---|---|
| gRPC | gRPC | 24,700 (24,400-26,400) | 1.49 | 16.5 (15.4-17.9) |
| gRPC | Frames | 26,900 (25,900-28,200) | 1.33 | 14.9 (14.7-15.8) |
| **Frames** | **Frames** | 27,800 (27,600-29,100) | 1.38 | 15.6 (15.6-16.3) |

Frames for clients gave 9%. Between nodes they gave 3% more, which is within the spread, though they won
each of the three rounds. They were kept there so that there is one mechanism. The client's CPU did not
clearly change. The gRPC side pays for one copy of each frame that a native stream would not make.

## Across machines

The same three builds, of d96d0cf, ran in turn three times with a node on each of three four-core virtual machines
and the load on a fourth: 100,000 rows, the simple mix, 60,000 requests/s for 5 s. The machines' network is a tunnel
that runs on their own cores, and its CPU time is not counted.

| Between nodes | From clients | Row operations a core-second | Read p99, ms | Transaction p99, ms |
|---|---|---|---|---|
| gRPC | gRPC | 24,400 (24,400-27,400) | 3.8 (3.7-3.8) | 12.9 (11.8-16.5) |
| gRPC | Frames | 26,700 (24,600-29,300) | 3.4 (3.1-3.7) | 9.5 (8.4-9.7) |
| **Frames** | **Frames** | 28,100 (26,500-31,000) | 3.3 (2.9-3.7) | 8.9 (7.8-9.1) |

The ranges overlap, since all three got faster from round to round, but the order was the same in each round.

## What it costs

- Streams share the node's port and TLS: the server's gRPC credentials do the handshake, read four bytes, and
  take the connection away from gRPC if they start with `WB`. But gRPC's interceptors do not see streams, so a
  check on who is calling must be made in their handlers too.
- A router has a second connection to a node once it makes a lookup there.
- Flow control, keepalive and errors are now ours. TCP's own window is the first. A server closes a stream
  that stays silent. A handler's error is a last frame, after which the server reads on for a second, since
  closing a socket with unread bytes resets it and can lose that frame.
- Each stream first had a 64 KiB read buffer, which was half of an idle node's heap at 30 nodes. It is now
  16 KiB, and larger frames borrow one.
- A caller decodes its own response without copying the rows, so one row that is kept holds its whole page.
