# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what went wrong.
Figures here are of their time. Current ones are in [the manual](../README.md#documentation).

| Subject | Files |
|---|---|
| Leases | [Read tracking](read-tracking.md), [liveness, ceilings and old disks](liveness.md), [fresh reads across ranges](fresh-reads.md), [failover](failover.md) |
| Transactions | [Committing across ranges](commit-across-ranges.md), [stored outcomes](outcomes.md), [hot keys](hot-keys.md) |
| Storage | [Versions in Pebble](version-layout.md), [the shared log](shared-log.md), [what one entry costs](raft-cost.md), [where a store's CPU goes](store-cost.md) |
| Network | [Routing](routing.md), [frames instead of gRPC](frames.md), [batching](batching.md), [the request path](request-path.md), [one beat](beat.md), [overload](overload.md) |
| The cluster | [Membership](membership.md), [placement](placement.md), [upkeep](upkeep.md), [storms](storms.md), [the idle node](idle.md), [merges](merges.md), [jobs](jobs.md), [a lost majority](lost-majority.md) |
| Imports | [Sorting](imports.md), [undecided rows](undecided-rows.md), [what an ingest costs](ingest-cost.md) |
| Backups | [Restoring past an aborted import](chain-restore.md), [chain length](chain-length.md), [looking after chains](chain-upkeep.md), [what a backup costs](backup-cost.md) |
| Tools | [The console](console.md), [the TypeScript client](typescript-client.md), [the blob server](blob-server.md), [trying the command line](command-line.md) |
| Measuring | [The baseline](baseline.md), [checking every answer](workload-checking.md), [targets that are still missed](missed-targets.md), [from 6 machines to 120](fleet.md) |
| Bugs | [In the store](bugs-found-in-the-store.md), [by simulation](bugs-found-by-simulation.md), [by faults](bugs-found-by-faults.md), [by reading](assumptions.md), [changes to the checks](test-changes.md), [the promises, checked afresh](promises-checked.md) |
