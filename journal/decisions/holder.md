# Splitting the holder

`Holder` had 111 methods and no tests of its own. Every decision could be reached only through a cluster of stores.

| Option | Verdict |
|---|---|
| A package for each kind of request | All of them need the lease's check, the high-water mark and the log under one lock, so nearly everything would be exported. Not built |
| One state machine that takes requests and gives effects | Reads and commits go to the disk halfway, and would each become two events. Not built |
| **A shared core, a type for each kind of request, and state machines for what needs no disk** | Chosen |

The gate decides what the lease allows, the pipeline when proposals go, and the shaper each step of a split, merge, lease move or change of replicas. Package `txn` already had the locks, the
queue and the intents. Each has scripted tests. The core and the committer are the largest types, with 29 methods each.

Imports and the evaluation of commits are still tested only through stores, since their decisions lie between reads of the disk.

The gate keeps its own copy of the range's bounds and of a few facts of its state. A read then touches only the holder, where it used to follow three pointers into cold memory.
