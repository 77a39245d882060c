# The promises, checked afresh

Tests grow beside the code, and so can share its blind spots. So a model that had written none of the product's code took the promises from the brief and the manual, and judged them from outside, with every node its own process.
This check aims at `recover run`, rejoining, `backup serve`, `wait`, assumed adds and lookups. [Earlier checks](promises-checked-earlier.md) have their own runs and findings.

**No run gave a wrong answer, or lost a write that it was promised to keep.** Three bugs stopped progress. The same model fixed them, and nobody else has read those fixes:

- [2921](../bugs/2921-recovered-rows-wait-for-their-writers.md): after `recover run`, keys with an index stayed unserved for as long as clients wrote.
- [2922](../bugs/2922-part-whose-anchor-follows.md): a rejoin stood still for good after all nodes were killed.
- [2920](../bugs/2920-standby-was-never-compared.md): a standby's replicas were never compared.

## How they were judged

The recorder calls only public interfaces, and is not part of the project. It notes every call of every client, with its start, end and answer. Nodes have TLS, and wall clocks 200 ms apart.

| Load | What happens | Held against |
|---|---|---|
| Usual | Six nodes in three zones are killed, paused for 20 ms to seconds, cut off and put back, beside lease moves, imports, backups, restores, feeds, waits, a standby and three served backups | A replay of the commits, and real time across clients |
| Recover | Two of five to seven nodes are killed, paused or only cut off, again and again. Survivors are killed and paused amid the command, which is also cut short | The history that is left, and what the command printed |
| Rejoin | Two clusters trade places by switch, takeover, `--unfenced` and drill. Clients call both. Nodes are killed amid each step, at times all of them | The history that is left at both, and the writes that were saved |
| Room | 32 callers read two hot keys early, read other keys and add to counters. The counters are filled or spoilt several times a second | The replay. A run that is thrown away must have seen a state in which all adds of its chain succeed |

"Held" means in [these runs](#every-run). It says nothing of situations that they do not reach.

## Verdicts

P1 to P12 are [the guarantees](../../docs/reference/guarantees.md).

| | Promise | Verdict | What was left out |
|---|---|---|---|
| P1 | A write survives crashes, of a minority or of all nodes | Held | A loss of power |
| P2 | Transactions are serializable, and no row or add is lost or repeated while leases move | Held | |
| P2 | Every run sees one state, also beside assumed adds and in retries from `Begin` | Held | |
| P2 | `Update` neither deadlocks nor starves | Not judged | Every call ended. The slowest waited 11 s in a healthy cluster |
| P3 | No write lands beneath a read, and the past never changes | Held | |
| P4 | A commit applies once, and its outcome can be learned; own IDs; scans; feeds | Held, also across recoveries and rejoins | |
| P4 | `wait` gives a key's next version, misses none, and never goes on from a lost one | Held, in Go and over HTTP | It may take 25 s |
| P5 | Reads are fresh, and none goes back behind another client's | Held | Python's, Java's and TypeScript's hedges |
| P6 | An import is whole or absent, and an aborted one is in no read or backup | Held, also across recoveries and rejoins | |
| P7 | Restores and queries of a backup are exact | Held | Copied sheets; joined links |
| P7 | `backup serve` gives what a restore would, takes no write, and its present only moves on | Held, in Go | Histories; access rules. A new link may take 8 s |
| P8 | A partition, a damaged chain or an interrupted job gives no partial answer | Held | |
| P8 | `recover run` loses only what it lists, tears transactions only between its two times, and a lost write never shows again | Held | Ranges with no replica left; long scans, which had [bug 2963](../bugs/2963-scan-across-a-recovery.md) |
| P8 | Feeds of other keys go on through it | **Broken** once, by a refusal | That range had just been merged with a recovered one. [The rare cases](../../internal/node/rescue/README.md) now say so |
| P9 | An empty, damaged or old disk costs no write | Held | |
| P10 | Overload leaves no trace | Not judged | |
| P11 | A standby shows only its primary's states. A switch loses nothing. A rejoin saves just what it gives up, which never shows again | Held | How soon a primary sees its fence |
| P12 | A lookup equals a filtered scan of the same time, or is refused | Held, also on a standby and across recoveries and rejoins | |
| Recovery | Keys serve again, jobs end and replicas can be compared | **Broken** by the three bugs, and held since their fixes | After the last 20 recoveries, all keys served within 1.3 s of the command's end |
| Upgrades | From 7f87533c a node at a time, back and forward again loses nothing | Held | `upgrade finish` |

**Not judged:** every promise of time, since the machine was busy; how other keys answer during a recovery; `recover apply`; Parquet, sinks and locked buckets; roles and encryption; earlier releases' stores and chains.
This check ran neither the fault suite nor the simulator's seeds.

## Can the rules fail?

Each new rule caught a doctored record: five corruptions of lookups, four of served backups, four of waits, one of assumed adds, and fifteen of recoveries and rejoins.
The older corruptions were not tried again. A build that assumes adds beside reads of any time failed record 8017. It had passed 8016, whose load spoilt counters less often.

Two new rules were stricter than the manual, and were loosened after they had failed:

- Nodes that are only cut off acknowledge writes until their lease ends, which is after the time in doubt. A listed range loses those too, as the page now says.
- After a switch, the old primary's feeds go on resolving times without the new one's writes. Their cursors are refused at the rejoin.

## Every run

All had 8 cores of a virtual machine whose load average was 50 to 200, and most shared those with one or two other runs.

| Record | Load | Commit | Calls | Result |
|---|---|---|---|---|
| 8001 | Usual, clocks alike | 322ec466 | 143,057 | Passed |
| 8002 | 3 recoveries | 322ec466 | 22,160 | **Bug 2921**, seen in its counts. No rule failed |
| 8003 | 7 rejoins | 322ec466 | 72,017 | **Bug 2920** |
| 8004 | Room | 322ec466 | 18,928 | Passed |
| 8005 to 8007 | Usual; recover | 322ec466 | | **Void.** The first was stopped before its verdict. In the others, proxies made lost nodes seem to listen, and the command rightly refused |
| 8008, 8009 | 4 recoveries | 322ec466 | 93,906 | **Bug 2921** |
| 8010 | 4 recoveries | Before 64339e5a, with its fix | 52,126 | **Failed** by the refused feed, and by the first rule that was too strict |
| 8011 | 4 recoveries | The same | 51,885 | Passed |
| 8012 | Usual | The same | 66,549 | Passed |
| 8013 | 9 rejoins | 64339e5a | 86,389 | **Failed** by the second rule that was too strict |
| 8014 | Usual | 64339e5a | 103,232 | Passed |
| 8015, 8018 | Room | 64339e5a | 58,369 | Passed |
| 8019 | 4 recoveries | 64339e5a | 62,746 | Passed |
| 8020 | Usual, with an upgrade, clocks alike | d4c4e51d | 132,333 | Passed |
| 8021 | Usual, with 5 s of history | d4c4e51d | 113,018 | Passed |
| 8022 | 4 recoveries | d4c4e51d | 59,417 | Passed |
| 8023 | 9 rejoins | d4c4e51d | 100,858 | Passed |
| 8024 | Usual | 437b8649 | 120,972 | Passed |
| 8025 | 4 recoveries | 437b8649 | 62,920 | Passed |
| 8026 | 6 rejoins | 437b8649 | | **Bug 2922** at the sixth, so its record was not checked |
| 8027 | Room | 437b8649 | 34,598 | Passed |
| 8028 | 6 rejoins | 217e5460 | 70,470 | Passed. This is the last commit that was checked |
