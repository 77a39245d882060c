# Journal

| Folder | Has |
|---|---|
| [`decisions`](decisions) | One file for each key decision: the problem, the options and their numbers, the choice, and what went wrong |
| [`measurements`](measurements) | Runs and checks, with their method and all their results |
| [`bugs`](bugs) | One file for each numbered bug: how it showed, its cause, the fix, the test and the cost |

Figures and names here are of their time: see [the vocabulary](vocabulary.md). Current ones are in [the manual](../docs/README.md).
The trials, reviews and readings that it records were made by models. An *independent* one is by a model that did not write the code in question.

| Subject | Files |
|---|---|
| Leases | [Read tracking](decisions/read-tracking.md), [liveness, ceilings and old disks](decisions/liveness.md), [vouching for a restarted disk](decisions/vouching.md), [fresh reads across ranges](decisions/fresh-reads.md), [failover](decisions/failover.md), [leaving a silent node](decisions/leaving-a-silent-node.md), [a cut and its end](decisions/cut-and-return.md), [a node that returns](decisions/catching-up.md), [a crash beside an absent node](decisions/second-crash.md), [searching all short histories](decisions/search.md), [rules for slow machines and five voters](decisions/slow-machines.md), [hedged reads](decisions/hedged-reads.md), [permits](decisions/permits.md), [five voters](decisions/five-voters.md) |
| Transactions | [Committing across ranges](decisions/commit-across-ranges.md), [stored outcomes](decisions/outcomes.md), [hot keys](decisions/hot-keys.md), [splitting the holder](decisions/holder.md), [a thin client's first read](decisions/first-reads.md), [cursors](decisions/cursors.md), [eras](decisions/eras.md), [stamps](decisions/stamps.md), [stamps in the thin clients](decisions/stamps-in-thin-clients.md), [periods with no state](decisions/blanks.md), [indexes](decisions/indexes.md), [shared followers](decisions/shared-followers.md), [replays](decisions/replays.md), [counters](decisions/counters.md), [adds beside a hot key](decisions/assumed-adds.md), [written parts](decisions/written-parts.md), [the second-hottest keys](decisions/second-hottest-keys.md), [bookings](decisions/bookings.md), [commits in one round](decisions/one-round.md), [hurrying for callers that wait](decisions/hurry.md), [long queues and wide replays](decisions/long-queues.md), [retries by hand](decisions/retries-by-hand.md), [a turn on a fleet](decisions/turn-at-a-distance.md) |
| Storage | [A store of our own](decisions/own-store.md), [versions in Pebble](decisions/version-layout.md), [the shared log](decisions/shared-log.md), [what one entry costs](decisions/raft-cost.md), [steady replication](decisions/steady-replication.md), [where a store's CPU goes](decisions/store-cost.md), [cache misses](decisions/cache-misses.md), [what the engine costs](decisions/engine-cost.md), [collection and indexes at 1 TB](decisions/full-nodes.md), [tiers](decisions/tiers.md), [absences](decisions/absences.md), [bad blocks](decisions/bad-blocks.md), [comparing replicas](decisions/replica-checks.md), [gets and timelines](decisions/read-path.md), [cold reads](decisions/cold-reads.md), [the main job on cold data](decisions/cold-filters.md) |
| Network | [Routing](decisions/routing.md), [the directory](decisions/directory.md), [frames instead of gRPC](decisions/frames.md), [batching](decisions/batching.md), [the request path](decisions/request-path.md), [direct calls or relays](decisions/relays.md), [the client's tail](decisions/client-tail.md), [credit for reads](decisions/credit-for-reads.md), [idle cores](decisions/idle-cores.md), [gaps out of phase](decisions/phases.md), [one beat](decisions/beat.md), [making CPU follow the load](decisions/pacing.md), [overload](decisions/overload.md), [callers by name](decisions/callers.md), [bulk transfers](decisions/bulk-flow.md), [an account for each connection](decisions/accounts.md), [the reactor](decisions/reactor.md), [a client's backlog](decisions/client-backlog.md), [falling behind](decisions/falling-behind.md), [stalled calls](decisions/stalled-calls.md), [rationing slow followers](decisions/rationing-slow-followers.md), [what the Go library costs](decisions/client-cost.md), [the batched stream](decisions/batched-stream.md), [where a request's microseconds go](decisions/datapath-cost.md), [the write path](decisions/write-path.md), [rounds and waits](decisions/rounds.md), [what permits and hedges cost](decisions/features-cost.md), [long reads](decisions/long-reads.md) |
| The cluster | [Membership](decisions/membership.md), [cluster identity](decisions/cluster-identity.md), [placement](decisions/placement.md), [upkeep](decisions/upkeep.md), [storms](decisions/storms.md), [the idle node](decisions/idle.md), [merges](decisions/merges.md), [jobs](decisions/jobs.md), [a lost majority](decisions/lost-majority.md), [recovering while the rest serves](decisions/recovery-while-running.md), [the upgrade window](decisions/upgrade-window.md), [what upkeep costs](decisions/upkeep-cost.md), [slow nodes](decisions/slow-nodes.md), [many nodes](decisions/many-nodes.md), [one history](decisions/one-history.md), [names of several nodes](decisions/names.md), [Kubernetes](decisions/kubernetes.md), [stops and ages](decisions/stops.md), [work that cannot fit](decisions/work-that-cannot-fit.md), [the way back from an upgrade](decisions/way-back.md), [protocol 8](decisions/protocol-8.md) |
| Imports | [Sorting](decisions/imports.md), [stray quotes and joined files](decisions/import-files.md), [undecided rows](decisions/undecided-rows.md), [a run of their own](decisions/separate-runs.md), [what an ingest costs](decisions/ingest-cost.md), [lost history](decisions/imports-and-lost-history.md), [bulk changes](decisions/bulk-changes.md), [imports in one run](decisions/imports-in-one-run.md), [Parquet](decisions/parquet.md), [sinks](decisions/sinks.md) |
| Backups | [Restoring past an aborted import](decisions/chain-restore.md), [chain length](decisions/chain-length.md), [looking after chains](decisions/chain-upkeep.md), [what a backup costs](decisions/backup-cost.md), [proving that a link may extend its parent](decisions/chain-proof.md), [continuous backup](decisions/continuous-backup.md), [the change feed](decisions/change-feed.md), [waiting for one key](decisions/waiting.md), [heavy chains](decisions/heavy-chains.md), [restoring without rebuilding rows](decisions/sheets.md), [what a restore waited for](decisions/cold-memory.md), [serving reads from a backup](decisions/backup-serve.md), [locked backups](decisions/locked-backups.md), [the standby](decisions/standby.md), [the fence](decisions/fence.md), [rejoining](decisions/rejoin.md) |
| Who did what | [Authors](decisions/authors.md), [scopes and revocation](decisions/scopes.md), [events and top](decisions/events.md) |
| Tools | [Tests on simulated time](decisions/simulated-tests.md), [CI](decisions/ci.md), [repeatable seeds](decisions/repeatable-seeds.md), [the console](decisions/console.md), [traces](decisions/traces.md), [the TypeScript client](decisions/typescript-client.md), [the blob server](decisions/blob-server.md), [trying the command line](decisions/command-line.md), [the vocabulary](vocabulary.md) |
| Measuring | [The baseline](measurements/baseline.md), [figures of the first release](measurements/first-release.md), [those of later ones](measurements/earlier-figures.md), [checking every answer](measurements/workload-checking.md), [every run behind the headline](measurements/headline.md), [the last runs on a fleet](measurements/fleet-last-runs.md), [targets that are still missed](measurements/missed-targets.md), [from 6 machines to 120](measurements/fleet.md), [the target's rate on real machines](measurements/fleet-traffic.md), [two terabytes](measurements/two-terabytes.md), [a terabyte on one node](measurements/terabyte-node.md), [long runs](measurements/test-runs.md), [the manual, tried](measurements/manual-tried.md), [upgrades, tried](measurements/upgrades-tried.md), [what correctness cost](measurements/cost-of-correctness.md), [what protocol 7 costs](measurements/protocol-7.md), [what the fixes since then cost](measurements/cost-of-protocol-8.md), [permits and hedged reads together](measurements/permits-and-hedges.md), [the features, timed](measurements/features-timed.md), [the main job's microseconds](decisions/headline-cost.md), [taking plain work out of the nodes](decisions/plain-work.md), [the main job on real machines](measurements/fleet-main-job.md), [where the time goes](measurements/where-the-time-goes.md), [jobs on a fleet](decisions/jobs-on-a-fleet.md), [credit on a fleet](decisions/credit-on-a-fleet.md), [earlier runs on a fleet](measurements/fleet-earlier-runs.md), [Parquet and sinks](measurements/data-out.md) |
| Bugs | [In the store](bugs/found-in-the-store.md), [by simulation](bugs/found-by-simulation.md), [by faults](bugs/found-by-faults.md), [by reading](bugs/assumptions.md), [changes to the checks](bugs/test-changes.md), [the promises, checked afresh](measurements/promises-checked.md), [their earlier checks](measurements/promises-checked-earlier.md), [new features, tried together](measurements/new-features-tested.md), [indexes, Parquet, sinks and locks](measurements/features-tried.md), [features under faults](measurements/features-under-faults.md), [the manual's caveats](measurements/caveats.md) |
