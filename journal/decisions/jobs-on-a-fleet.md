# Jobs on a fleet: more ranges at once, and no tasks for slow nodes

## The problem

[On 30 machines](../measurements/where-the-time-goes.md) jobs took 5 to 50 times their limits while the nodes were 40% idle. Two kinds of waiting made up most of that.

- **Steps in every range.** A commit takes 25 ms there, against 3 on one machine, and the number in flight was fixed: 256 for a backup's visits, 128 for splits, and one for each store for an import's paced steps.
  A backup's also went in key order, and neighbours share their stores.
- **One robbed machine.** It had given its leases away, but was dealt as many tasks as any other.

## What was done

| Change | Before, s | After, s |
|---|---|---|
| Visits go in random order, to 64 ranges at once for each store, from 256 to 4,096. An incremental's time outside its export | 12 to 22 | 2.8 to 3.8 |
| Paced steps keep eight requests in flight for each store, so that `import_rate` sets their pace. An abort | 18 | 3.7 |
| The same, for the steps of an import that commits | 33 | 10.5 |
| Splits go 16 at once for each store, up to 512. With [bug 2501](../bugs/2501-large-split-dealt-unevenly.md) fixed too | 19 | 8.2 |
| A node that says it is slow gets only tasks that are near it and not shared. The load | 42 | 26 |

Each figure is one run, on different machines, and the second had other changes too. Its hosts took as much time, and one node was robbed as badly.
But that node drove most jobs of the first run and none of the second, which accounts for some of the gain. The first run's full backup had a sound node, and took 15 s for two visits.
Clusters of up to four nodes visit as many ranges at once as before.

## The last node

On cold data half of the nodes ended a full backup after 148 s, and the last after 275. Each holder had 16 calls, whether it held 100 leases or 3,300, and no other node could take one.
Now a node that has run out takes another's, whenever calls have to queue. It pays for the pages if their holder serves clients, even if it serves none itself.
With all 48 ranges on one of three nodes, on simulated time, that took a backup from 13.6 s to 4.6. On [the next fleet](../measurements/where-the-time-goes.md#the-third-table) the last node took 1.25 times the median, from 1.84. The price is that such a holder reads up to three times as fast, though it packs no more.

A node that turns slow during a job now also leaves its remaining tasks to the others. Before, only what it had said at the start counted.

## What was not done

| Option | Why not |
|---|---|
| Each store visits its own ranges, on one call | It would save the owner's requests, but needs a new call and a feature of the protocol. The visits are now a third of an incremental |
| Repeat a late task on an idle node | A restore's late tasks belong to the node that holds their ranges' leases, so the rows would still pass through it. The lease has to move first |
| Pass a job on when its owner turns slow | With many requests in flight the owner's speed matters less. It was not measured again |

## What stands in the way

- **A restore still waits for one node.** A new cluster is idle when ranges are dealt, so no host has robbed it yet. Nine in ten nodes were done after 7.6 s of merging, and the last after 16.9.
- **`backup_rate` and `import_rate`** now decide most of a job's time beside traffic. They count only the cores of nodes that hold leases.
