# What upkeep and collections cost a node with many replicas

With 16,000 replicas a node marked for about 180 ms every 8 s, and those windows held 80 to 91% of the transactions over 50 ms.
Nearly half of its garbage was upkeep's, and it marked on the two to four threads that [its load called for](pacing.md).

| Garbage, at 8,000 requests/s and 500 lease moves | Share | Now |
|---|---|---|
| Copies of all ranges that are due for sizing, of which 64 were used | 31% | Only those are copied |
| Routes that were decoded to compare their generation, whenever anybody listed the nodes | 9% | The table tells the generation |
| Lists of all replicas, for the meter, the mover and the planner | 12% | The store yields them, and the others keep their room |

That saved no CPU that a profile shows, against our guess. Upkeep is seven walks a second over cold memory, at about 2 µs a replica for those that follow a route to its keys.
So usages are now kept in key order, and one whose route is the same pointer as before needs no lookup. Single runs on four cores of a shared machine:

| | Upkeep's share of a node's CPU | Transactions' p99, ms |
|---|---|---|
| Before | Over 11% | 59 |
| No garbage | 15% | 37 |
| And in key order | 8% | 33 |

## Threads for marking

Go holds a change of `GOMAXPROCS` until a collection has ended. To add threads whenever one could begin would keep them for a third of the time.
So a node with over 32 MiB to mark adds them at 85% of its room for garbage, collects, and takes them away again. That costs an eighth more collections.
