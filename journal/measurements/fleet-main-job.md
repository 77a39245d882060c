# The whole main job on real machines

## The question

**Do 2.3 M row operations a second hold within the latency limits over a real network, for 20 minutes and through faults?**
One machine of 32 cores reaches an eighth of that rate, its loopback has no interrupts, and a killed process there loses no unsynced write.

| Size | Reason |
|---|---|
| 15 servers of 8 cores | At [40,700 a core-second](headline.md) the nodes need 57 cores, and about 80 with the kernel and the tunnels. Two zones of five machines have that while the third is cut off. Twelve servers would leave 64 |
| 10 client machines of 8 cores | At 21 µs a request the clients need 36 cores, and about 55 with their checks, blob servers and tunnels. They need a third more to work off a backlog |
| 20 M shipments | Twenty minutes write about 33 GB beside their 11. The store that loses power must fit into 8 GiB until then |

The first run left it open: it met three bugs, and ten servers did not carry the rate while a zone was away. So the second has their fixes, 21 servers, of which 14 then remain, and 12 client machines for the added packets.
