# Long runs, and where the manual's older figures come from

## With protocol 7

These shared a 32-core virtual machine with other tests. `cb784a1b` is the last change to the product.

| Run | Commit | Result |
|---|---|---|
| `test/faults --seed 41001 --duration 30m` | `85070b91` | Passed: 5.4 M operations, 688 faults, and 1.03 s for the slowest of 23 failovers |
| `test/faults --seed 41002 --duration 30m --wide --continuous` | `85070b91` | **Failed** in its ninth round, on [bug 3200](../bugs/3200-a-clock-jump-lived-on-in-permits.md). The eight before had no violation |
| The same for 8 minutes, which does not reach that round | `cb784a1b` | Passed: 1.2 M operations, 182 faults |
| 5,000 new seeds: 3,000 from 800,001; 1,200 from 1,900,001; 200 each from 2,800,001 and 3,800,001; 300 from 4,800,001; 100 from 5,800,001 | `cb784a1b` | **One failed,** on [bug 3182](../bugs/3182-damage-beside-a-restart.md), which is open and breaks the promise of progress |
| About 1,100 seeds from 1,800,001 | `85070b91` | Seed 1,800,439 filled the repeating runtime's table of names, amid a gRPC call. With a larger table it passed |
| `.ci/run` | `cb784a1b` | 28 minutes, beside other work. 15 of 17 stages passed. `outside` had an outdated test, and `planted` an outdated bug and one that is missed in some orders. Each passed whole once mended |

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
The latest runs of a full hour were at `66470b8`. Neither had a violation, but one of the two failed on [a failover of 26 s](../decisions/failover.md#a-returned-store-that-could-not-stand-in),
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
[The journal](../bugs/found-by-simulation.md) has the bugs that earlier runs found.

## With failing disks, and after the last fixes of chains

These runs shared six cores of the 32-core machine with each other.

| Run | Commit | Result |
|---|---|---|
| `test/sim`, seeds 1,100,001–1,105,000 | `2c72d74` | One failed, at 3.2 s of CPU a seed. Seed 1,102,954 met [bug 175](../bugs/175-leftover-replicas-block-abandon.md), and did so again in 3 of 12 repeats. With its fix, 30 repeats passed |
| `test/faults --seed 11001 --duration 10m --harsh` | `2c72d74` | Passed: 0.5 M operations, 229 faults, and 2.33 s for the slowest of 8 failovers |
| `--seed 11002 --duration 6m --harsh --wide --continuous` | `ea42f2a` | Failed after its first round, because [the load cancelled the suite's own restore](../bugs/test-changes.md#after-the-last-runs). With only that changed it passed: 0.2 M operations and 129 faults |
| The model of chains, seeds 1,000–1,039 | `8984861` | All passed |
| The same with links added to older chains, seeds 0–149 | `3309c4f` | All passed. On the way, seed 87 found [bug 195](../bugs/195-expiry-takes-a-new-link.md), and seeds 129 and 4 [bug 204](../bugs/204-number-of-a-chain-that-is-away.md) |
| `TestRecoveryUnderLoadLosesOnlyWhatItAdmits` | `2c72d74`, `8984861` | Passed 10 and 20 times |
| The nine days, stage seeds 1–6 | Just before `d4e7f80` | All passed |

The heavy cases of long histories ran at their full size at `ea42f2a`.

| Bug | Case | Result |
|---|---|---|
| 56 | `-heavy`: 36 million versions, and settling large rows | Passed. The longest step took 1.1 s |
| 57 | 129 GiB of one key, into a sparse file | Passed |
| 63 | Writes while 56 million versions are collected | None took 3 s. The case needs a short `SteadyTime` now, since a node collects nothing in its first hour |
| 64 | Aborts and a `skip` import beside 56 million versions | Each took under 0.2 s |
| 65 | `backup changes` of 4 million versions | Passed, with its bound of three readings |

## Commits

The manual names no commits. These are the ones that its figures were measured at, if not at the version that it describes.

| Figures | Commit |
|---|---|
| [Scale](first-release.md#scale) | `bd05d6d` |
| [Imports of several inputs](first-release.md#imports) | `11531eb` |
| [Restores of a long chain, planning, export memory and the wide abort](earlier-figures.md#long-chains) | `66470b8` to `29851e1`. Two more runs of the long chain, on a busier machine, had ratios up to 1.35 before compaction, and one with 50,000 rows 1.42 |
| [Continuous backup](earlier-figures.md#continuous-backup) | `93ac175` |
| [New clients](../../internal/client/route/README.md#cost) | `a217ceb` |
| [TLS](first-release.md#tls) | `4bb5797` |
| [The fleet](fleet-earlier-runs.md) | [Several](fleet.md#the-course-of-the-runs) |

An import of 500,000 rows among 5 million made a chain grow by 37.6 MB after a commit, 1.03 times what as many rows take in a full
backup, and by no data after an abort.
