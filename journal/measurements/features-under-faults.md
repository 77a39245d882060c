# New features, under cuts, damage and recoveries

A second model, which wrote none of the code, tried to make it lose confirmed data or answer wrongly, choosing what [the first trials](new-features-tested.md) had left out.
The runs were of `31c83246` to about `61b42703`. The later builds also had the changes to the engine's tiers and to replication that were then still to be merged.
They used three cores of a busy machine, and each took one to five minutes. So they can show a bug, and not that there is none.

## Method

Every node was its own process, and so was the blob server. The rig was a throwaway program on the public Go client. A proxy before each node made the cuts.

- **The model.** Four spans of 40 to 3,000 keys each had up to four overlapping jobs held at once, for up to 15 s: imports under each rule, with deletions or `--unchanged-since`, purges and replacements.
  A third were aborted, and some aborts raced commits. Puts, deletes and adds raced both staging and commits. There were also reverts, and restores in place. `history` was 4 s, or 10 s in upgrades.
  Leases moved, and ranges split and merged. The rig worked out every version from the acknowledgements alone.
- **Compared with it:** reads of the present and the past; every replica at the end; every version in the chain; the chain's state at random moments, at and just before commits; and consumers of parts of feeds,
  which fell behind the history and caught up from the chain.
- **Faults.** Kills of one node or all, pauses, absences of up to 18 s, a crash beside a stopped node, cuts that were whole, partial, one-way or flapping, and an old or empty disk.
  Bytes were flipped in tables and logs, also beside an absent node.
- **A small build,** used in most runs of the model, had a write buffer of 64 or 256 KiB and a log of 1 MiB, so that compactions and copies were frequent. Its clock could be set.
- **The check's power.** With a planted purge that deletes later writes, one run of six purges found nothing, and a second failed after 3 s. No other bug was planted.

## What broke

The first three were suspected from the code, and then reproduced. All are fixed.

| Bug | What happened |
|---|---|
| [770](../bugs/770-whole-recovery-kept-a-barred-outcome.md) | After `recover --whole`, a repeat under an own ID was acknowledged and never applied |
| [771](../bugs/771-held-replacement-stalled-a-recovery.md) | A held replacement kept such a recovery from ending |
| [772](../bugs/772-revert-of-a-restore-lost-outcomes.md) | If it undid a restore of all keys, repeats applied twice |
| [773](../bugs/773-idle-follower-could-not-be-compared.md) | `range check` failed once on a healthy, idle cluster |

One stated limit also showed: a repeat applies twice if a recovery has lost its outcome. `txn status` said `unknown`, as P4 has it.

## What held

| Tried | Runs | Notes |
|---|---|---|
| The model, on three, five and six nodes | 10 | Three with zones and `dead_after` of 12 s; two with a standby under the same faults; two with pauses of two nodes at once |
| The same through an upgrade from `72cf4eef`, with a schedule, a feed, and faults between the nodes' turns | 3 | In two, a node first went back and forth twice, and two imports were held throughout. One was then committed, and one aborted |
| The same, then `recover --whole` beside held jobs, and a crash just after the start | 2 | Five nodes that were killed, and six of which the survivors stopped cleanly |
| Cuts under transactions and imports, a crash of all nodes, the loss of two, and `recover --whole` | 11 | After the fixes. Each change was whole, kept just if it was before the whole time, and agreed with its ID's status |
| Random transactions on three hot keys: replays, counters, absent keys, scans and functions that fail. Purges and deleting imports of those keys, with lease moves, splits and merges | 5 | 64,743 commits. One run had clocks that were off, or leapt. Two sent 2,004 own IDs from two clients at once |
| Purges and writes sent to a standby throughout its promotion, with a node killed. It then became the next one's primary | 9 promotions | Four `--as-applied` |
| Files of up to 150,000 rows, with duplicates, deletions, binary keys and long values | 1 | 22 imports, local and from storage |
| TypeScript, with cancelled calls, and two parts of a feed | 1 | 900,378 versions, and 11 stops within a period. Only 125 commits |
| `range check` after each fault, restart or round of lease moves | 3 | 87 checks. None repeated 773 |

The 15 runs of the model had 192 faults, about 2,500 committed and 1,600 aborted jobs, 1,600 restores, and 11,000 reads of a chain's state.

## Not tried

The loss of unsynced writes, full disks, TLS, Python, Java, and schedules of purges. No run was long enough for ranges to forget committed imports, or for outcomes to expire.

## A review of the later changes

A third reader, who also wrote none of it, read the changes to the core from `31c83246` to `943e27a0`, and tested each suspicion. Two were right, and are fixed.
Both were shown by directed tests, and neither on the real programs.

| Bug | What happened |
|---|---|
| [820](../bugs/820-candidate-counted-a-handoffs-vote.md) | A candidate counted a handoff's vote without its order, and overwrote a committed entry |
| [821](../bugs/821-standby-lost-history-to-an-old-horizon.md) | A compaction dropped versions that a standby had been sent as tables, and still covered |

These held, with both fixes. The first five used throwaway tests.

| Suspicion | Trial |
|---|---|
| A commit at an import's timestamp is lost, or shows an aborted import's rows | 600 histories on three stores. A stranded part committed at one of the phases' timestamps, beside an import that replaced, skipped, purged or replaced a span. About half aborted. Splits, lease moves and crashes came between the steps. Reads, counts and an export were checked, also after merges and a collection |
| A table's footer miscounts staged rows | 43,817 counts agreed with a scan, among repeated tables, erasures, removals, live rows and compactions |
| Polls, handoffs and recalls race in other ways | 8,000 short histories with lost and reordered messages. This is weak evidence: without the fix of 820, 5,647 passed and the next hung |
| Elections without a Raft node, or clumps, lose writes beside `72cf4eef` | Three real clusters, with none, one and two such nodes, for 150 s each. After 85 kills, stops and pauses, all 405,906 acknowledged puts were there |
| A buffer is used after it has been given back | The short tests of the library, imports and backups passed while each spare was overwritten on its return |
| The quick decoder differs from the generated one | 33,276 inputs of its fuzz test. A search found no code that appends to a request's bytes |
| Tiers or joins drop live versions | Only reading, and the existing model tests. Every merge takes neighbouring runs |
| Earlier stores misread `LostUntil` or `RestoredUntil` | Each use was compared with that in `72cf4eef`, and four tests of upgrades passed. No directed test was written |

Passing and noted locks were only read. They change the order of turns and not validation, and `72cf4eef` knows every field of a note.
Seals beside the new elections were only read too, and no feed followed a commit at an import's timestamp.

## Divided parts, bookings and receipts

A fourth model, which wrote none of these, used the same rig on `0e86bd73` to about `7b96dcf1`, with four cores of a busy machine. Each run took up to five minutes.
Two things broke, both when `recover` went on from a node that had been away. Both are fixed.

| Bug | What happened |
|---|---|
| [1010](../bugs/1010-restored-outcomes-had-no-receipts.md) | The node had missed a restore or a standby's link, and repeats of those commits applied twice |
| [1011](../bugs/1011-recovery-of-a-standby-never-ended.md) | It had missed a promotion, and no node served again |

| Held | Runs | Notes |
|---|---|---|
| The model through an upgrade from a build of `72cf4eef`, with two held imports, a schedule, feeds and faults | 2 | Three and five nodes, and 64,998 transactions. One import was then committed, and one aborted |
| The model with a standby, and values that compress | 2 | One on six nodes in zones, with pauses of two nodes and of all |
| Random transactions, about half of them on 16 keys or more, from Go and on the batched stream, beside purges and imports | 3 | 67,596 commits, of which 29,828 on the stream, and 277,166 of its gets. Only two parts were divided |
| Splits, lease moves and merges while the range of own IDs was paused, and then kills. A feed and a standby followed | 2 | 16,689 commits. At least 219 divided parts committed |
| Cuts, the loss of two of five nodes, `recover` and a crash. Every own ID was then repeated there, and on restores as of times before, in and after the recovery | 5 | Three `--whole`. Four had divided parts, and three a standby, which stopped and was promoted as applied. The first run's check wrongly asked for whole transactions within the recovery |
| After the fix of 1011, `recover --whole` from a node that missed a promotion, under load | 3 | The fingerprint was the primary's at the whole time |

A scan of a recovered standby failed, as it may, but blamed the nodes' clocks. That is not mended.

Not tried: the loss of unsynced writes, full disks, wrong clocks, TLS, the Python, Java and TypeScript clients, `node abandon`, schedules of purges, and a recovery during an upgrade.
