# K1. A copy of a disk and its running original each made a majority

**Found by** a reading. It was an assumption, and is now staged on real stores in one process.

**How it showed.** A copy of A's disk started, and reached only B, the holder. The original reached only C. B vouched for the copy, and once B and C were parted, both pairs took writes.

**Cause.** Vouching and seals took the earlier incarnation to have ended. C knew of no later one, and still counted its vote as sure.

**Fix.** Before a copy counts in a range, each other voter has either stored that it started, or cannot work with the original until it has.
A store refuses every incarnation that does not descend from all those that it knows of (R4). If two that have parted are both known, both are refused, and the node is rebuilt.

The first fix told only of counts of starts, and only in memory. These ways were left. The first was shown on real nodes by that fix's tester. The others came from a reading, and each but the last was seen to fork a range or lose a write.

| Way | Closed by | Test |
|---|---|---|
| The original restarts, so both have the same count | The news names whole incarnations | `TestCopyWhoseOriginalHasRestartedForksNoRange` |
| C restarts and forgets, and its voucher ends its doubt | It stores the news before it answers | `TestOriginalStaysShutOutAfterAPeersRestart` |
| The copy helps to elect B, and its own support then lets B vouch for it | It may follow only once the other voters have answered | `TestCopyThatHelpedToElectForksNoRange` |
| C is sealed out, and the original has the keepers lift the seal | A keeper notes the run that it confirmed a ticket for, and lifts only for that one's line | `TestCopyThatKeepersEndorseForksNoRange` |
| The same, but it asks B | B lifts only for the line of the run that it has met | `TestPartyThatEndorsedACopyLiftsNoSealForItsOriginal` |
| C had stopped, and gets leave from B and the original | Leave comes with the news | `TestStoreThatGetsLeaveHearsOfACopy` |
| A copy of a keeper says that it has no ticket, while its original confirms it | Only the run that issued a ticket counts for a lifting | `TestCopyOfAKeeperLiftsNoSeal` |
| A voter that joins later has met neither the copy nor B | Stores pass on what they were told | `TestLaterVoterHearsOfACopy` |

A node of `c0f6c2cb` ignores all this, so it holds once a range's nodes and keepers are upgraded.

| Not chosen | Why |
|---|---|
| The copy waits for C's own check | One broken link would keep a node in doubt, and a stale descriptor would for good |
| Keepers store their tickets, so that they can lift after a restart | A keeper's disk can be put back or copied too |
| Keeping only the highest incarnation | The original passes the copy by restarting twice |

**Cost.**

- If C dies, or its disk hangs, in the 1.8 s before A is back, the range waits for C.
- Each start costs every store one more write, and answers to heartbeats with news wait for that. A first heartbeat has up to 50 bytes for each store of the cluster.
- A keeper that has restarted lifts nothing. So the parties end a seal 2 s after they have replaced it (`TestKeepersThatRestartedLetAStoreBackIn`).
  If one party is down, and two keepers are down or have restarted since, the other shuns the returning store until that party is back or abandoned.
- The news finds out most old disks before the rules for vouchers are needed. Two planted bugs in those rules are now looked for among stores that ignore it.

**What no program can check.** A machine that is resumed from an image of its memory: see [21](021-beyond-one-old-disk.md).
