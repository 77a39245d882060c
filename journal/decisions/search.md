# Searching all short histories of the real code

## The problem

Bugs [590](../bugs/590-farewell-from-a-third-store.md), [820](../bugs/820-candidate-counted-a-handoffs-vote.md), [960](../bugs/960-new-voter-led-around-a-seal.md) and [1181](../bugs/1181-copy-beside-a-second-voter.md)
each lost a committed write. Random seeds found none, and the models left out what they needed. So no rule for old disks could be changed with confidence.

Running stores cannot be cloned, so each history is played from its start, at about 90 ms of CPU. Bug 590 takes about ten single faults, and all sequences of ten are out of reach.

## The search of stores

`TestNoShortHistoryWithOneOldDiskLosesAWrite` spends its depth only on the middle of a history.

| Part | Choices |
|---|---|
| An opening | Four stores with two ranges that overlap in two. The same with one stopped. The same with one sealed out by keepers. An only voter beside a second store |
| Moves | A stop, crash, cut or return of each store; a return whose calls pass but whose heartbeats do not; a rolling restart; a wait for seals; a split; a change of voters; a handoff. Writes follow each |
| An interruption | The next move, or the ending, begins at each message, call and sync of one move in turn. That counts as a move |
| An ending | Each of stores 1 to 3 as the old disk, each other as the *witness* that it later meets, and four ways to keep a write from that witness |

The endings rest on one observation. A loss needs the old disk to make a majority with a store that missed the write. That store finds out any copy from before it last heard of the disk, and a later copy has forgotten less. So one time for the copy is tried.

The two may wait, but must not serve without an acknowledged write. Then all stores return, and every range must serve.

## The search of elections

Bug 820 needs three particular messages to be lost, and no disk. `TestNoShortHistoryOfElectionsOverwritesAnEntry` drives three real groups on real logs, message by message.
An act is a proposal, either kind of campaign, a handoff, setting a follower aside, or a recall. Any one of its messages is lost, late or repeated, crashes its receiver, or meets the next act.
Histories that reach the same state are continued once. The state leaves out etcd's tally of votes, which it does not show.

## What they find

| Bug put back | Depth | The history |
|---|---|---|
| 590 | 2 | Store 1 has stopped. It calls all but 4. A rolling restart. The disk of 2 meets 3 |
| 820 | 3 | 2 campaigns without 1, which proposes and hands off to 2. Each loses one message |
| 960 | 2 | Store 1 is sealed out. Amid its replacement by 4, store 3 is cut off, and 1 returns out of the reach of 2 |
| 1181 | 2 | The copy is made amid the addition of a second voter, and both crash after a write |

`test/planted/search_bugs.go` plants each, and runs the branch that has it.

## Runs

| Search | Histories | Result |
|---|---|---|
| Elections, depth 3 | All 206,806 | Passed |
| Stores, depth 1 | All, about 1,150 | Passed |
| Stores, depth 2, with the rules of [K1](../bugs/K1-copy-beside-its-original.md) | All 41,022 that have a move, under 108 first moves. One process for each, three at a time, took 16 minutes | Passed |
| Stores, depth 2, before those | 13,000 with the rule of 1325, 17,000 with that of 1400, and 11,000 with inherited seals. Each run was stopped unfinished | No write was lost. Two left a range of two voters stopped ([1410](../bugs/1410-old-disk-stops-a-cluster-of-two.md)), so that move is now left out |

## What they do not show

- The moves and endings were chosen with those four bugs in view. A hole that needs another kind of move is not found.
- There are no merges, store 4's disk is never old, and no copy runs beside its original.
- The news of starts finds out most old disks before the rules for vouchers are needed. A mode that dropped it went with protocol 5. It cannot be kept, since a holder stands in for a voucher only by that news. Unit tests hold the rules for vouchers.
- Goroutines that are due at one instant run in any order, and only one order is tried.
- Without the second half of 1181's fix, `decideAlone`, the search passes. So does that bug's own test, in 20 runs.
