# Long runs, and where the manual's older figures come from

## Faults on real processes

All these runs were at commit `fb6a9f6`, and none had a violation or a crash. One machine is a 32-core virtual machine that
other work shared. Separate machines are five virtual machines of two cores, and one for the blob server.

| Where | Flags | Operations | Faults | Slowest failover |
|---|---|---|---|---|
| One machine | `--seed 9201 --duration 10m` | 1.4 M | 270 | 2.15 s, of 9 |
| | `--seed 9202 --duration 10m --wide` | 1.5 M | 274 | 2.29 s, of 10 |
| | `--seed 9203 --duration 10m --wide --flood 20000 --failover-limit 0` | 2.5 M | 262 | 1.95 s, of 9 |
| Separate machines | `--seed 9211 --duration 7m --wide` | 0.9 M | 31 power losses, 12 partitions, 2 pauses | Not timed |
| | `--seed 9212 --duration 5m --wide --bad-clocks`, with striped, encrypted backups | 0.6 M | 9 power losses, 14 clock jumps, 1 partition, 5 pauses | Not timed |

At `bd05d6d`, seeds 502 and 602 passed 14 minutes each, on 8-core machines of their own; the slowest of 28 failovers took 2.11 s.
The latest runs of a full hour were at `66470b8`. Neither had a violation, but one of the two failed on [a failover of 26 s](failover.md#a-returned-store-that-could-not-stand-in),
whose likely cause is fixed.

## The simulator

Both runs shared a 32-core Xeon virtual machine with other work.

| Run | Commit | Result | Cost |
|---|---|---|---|
| `test/sim`, seeds 1–10,000 | `fb6a9f6` | All passed | 0.82 s of CPU a seed; 11 minutes with 14 workers |
| `test/sim/rules`, seeds 1–10,000 | `fb6a9f6` | All passed | About 2 minutes on one core |

| Branch | Times reached in `test/sim` |
|---|---|
| A lease after a handoff or split; after a failover | 724,434; 215,775 |
| A merge | 33,731 |
| A snapshot that replaced a replica; that skipped a split; a merge | 39,197; 2,525; 24 |
| A prepared part inherited with a lease | 41,926 |
| A write that raced a handoff | 107 |

The run reached 101 of the 115 counted branches.
Most of the others need overload, a slow reader, damage or an hour's wait.
[The journal](bugs-found-by-simulation.md) has the bugs that earlier runs found.

## Commits

The manual names no commits. These are the ones that its figures were measured at, if not at the version that it describes.

| Figures | Commit |
|---|---|
| [Scale](../docs/scale.md) | `bd05d6d` |
| [Imports of several inputs](../docs/imports.md#speed) | `11531eb` |
| [Restores of a long chain, planning, export memory and the wide abort](../docs/backups.md#measured) | `66470b8` to `29851e1`. Two more runs of the long chain, on a busier machine, had ratios up to 1.35 before compaction, and one with 50,000 rows 1.42 |
| [Continuous backup](../docs/backups.md#continuous-backup) | `93ac175` |
| [New clients](../docs/routing.md#cost) | `a217ceb` |
| [TLS](../docs/security.md#what-tls-costs) | `4bb5797` |
| [The fleet](../docs/fleet.md) | [Several](fleet.md#the-course-of-the-runs) |

An import of 500,000 rows among 5 million made a chain grow by 37.6 MB after a commit, 1.03 times what as many rows take in a full
backup, and by no data after an abort.
