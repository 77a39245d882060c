# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what went wrong.
Figures and names here are of their time: see [the vocabulary](vocabulary.md). Current ones are in [the manual](../README.md#documentation).
Each `bug-NNN-*.md` is one numbered bug: how it showed, its cause, the fix, the test and the cost.

| Subject | Files |
|---|---|
| Leases | [Read tracking](read-tracking.md), [liveness, ceilings and old disks](liveness.md), [vouching for a restarted disk](vouching.md), [fresh reads across ranges](fresh-reads.md), [failover](failover.md), [a node that returns](catching-up.md) |
| Transactions | [Committing across ranges](commit-across-ranges.md), [stored outcomes](outcomes.md), [hot keys](hot-keys.md), [splitting the holder](holder.md), [a thin client's first read](first-reads.md) |
| Storage | [A store of our own](own-store.md), [versions in Pebble](version-layout.md), [the shared log](shared-log.md), [what one entry costs](raft-cost.md), [steady replication](steady-replication.md), [where a store's CPU goes](store-cost.md), [cache misses](cache-misses.md), [what the engine costs](engine-cost.md) |
| Network | [Routing](routing.md), [the directory](directory.md), [frames instead of gRPC](frames.md), [batching](batching.md), [the request path](request-path.md), [direct calls or relays](relays.md), [the client's tail](client-tail.md), [one beat](beat.md), [making CPU follow the load](pacing.md), [overload](overload.md), [bulk transfers](bulk-flow.md) |
| The cluster | [Membership](membership.md), [cluster identity](cluster-identity.md), [placement](placement.md), [upkeep](upkeep.md), [storms](storms.md), [the idle node](idle.md), [merges](merges.md), [jobs](jobs.md), [a lost majority](lost-majority.md) |
| Imports | [Sorting](imports.md), [stray quotes and joined files](import-files.md), [undecided rows](undecided-rows.md), [what an ingest costs](ingest-cost.md) |
| Backups | [Restoring past an aborted import](chain-restore.md), [chain length](chain-length.md), [looking after chains](chain-upkeep.md), [what a backup costs](backup-cost.md), [proving that a link may extend its parent](chain-proof.md), [continuous backup](continuous-backup.md), [the change feed](change-feed.md) |
| Tools | [The console](console.md), [the TypeScript client](typescript-client.md), [the blob server](blob-server.md), [trying the command line](command-line.md), [the vocabulary](vocabulary.md) |
| Measuring | [The baseline](baseline.md), [checking every answer](workload-checking.md), [targets that are still missed](missed-targets.md), [from 6 machines to 120](fleet.md), [the target's rate on real machines](fleet-traffic.md), [two terabytes](two-terabytes.md), [long runs](test-runs.md), [what correctness cost](cost-of-correctness.md) |
| Bugs | [In the store](bugs-found-in-the-store.md), [by simulation](bugs-found-by-simulation.md), [by faults](bugs-found-by-faults.md), [by reading](assumptions.md), [changes to the checks](test-changes.md), [the promises, checked afresh](promises-checked.md), [the manual's caveats](caveats.md) |
