# Stored outcomes: cheap to check, free to expire

## The problem

Every commit stores its outcome, so that a resend applies once (X4). At first that meant a look-up in Pebble
before each commit (2 to 3% of a node's CPU in profiles at peer size), a further row on three replicas, and no
way to remove the rows but one by one: 150,000 deletions a second at the design size.

## Checking

| Option | Verdict |
|---|---|
| Trust a "first send" flag from the client | Wrong: the first copy can be delayed and arrive after the second |
| Keep the ID in the anchor's version instead of a row | Saves the row too, but changes the version format, and refusals need a row anyway. Not built |
| Remember the latest birth time among IDs with an outcome | Chosen |

An ID holds the time of its birth. A holder keeps 32 high-water marks of births, by the ID's random part; an ID
born after its mark has no outcome. One more mark is replicated, and passed on by splits and merges, to start
the next holder's. `Holder.commit` fell from 1.8–3.3% of a node's profile to 0.7–1.7%, in three runs each.

## Expiring

Outcomes are filed under one record kind for each ten minutes of birth time. A store drops a whole kind with one
range deletion, without Raft, and from then on refuses IDs that old. That horizon is the store's own, so a
snapshot carries its sender's. It follows the lowest clock reading of the last hour, as a monotonic clock counts
the hour, so a wall clock that jumps ahead forgets nothing early.

This cannot be done for a commit across ranges. A range that is unavailable for two hours may hold a prepared
part, and would be told that a forgotten attempt had aborted. So such a commit also stores a record for its
attempt, which is removed only after each part has answered that it is resolved. At first that was asked an hour later,
at a request for each part and a deletion for each attempt, which no benchmark of a minute ever showed. Now the coordinator reports
it at once, and the deletion goes with the range's next entry. The hourly pass is left with the attempts whose lease moved meanwhile.

A caller's own ID has no birth time. Its outcome is kept for 25 hours, and then removed one by one.

## Bringing them back with a restore

A cluster restored from a chain called a committed transaction `aborted`, and applied a repeated own ID twice (a counter
read 200 for one payment of 100). Outcomes were records beside the versioned data, and no export read them.

| Option | Verdict |
|---|---|
| A second export for records, with its own section in each link | Merging, bases, expiry and verification would each need it again, and records have no history to read a past moment from |
| The outcome as a versioned row at the ID's anchor, and that span in the chain's scope | Chosen. It has its transaction's commit timestamp, so any moment is exact, and all of the chain's machinery works on it unchanged |
| The same for generated IDs | A row in every link for every commit, for an answer that is kept for an hour. Not built: they say that they do not know |

The row made one limit visible: an outcome holds up to 16 MiB of results, and a backup's block held at most 16 MiB. Blocks may now be 64 MiB.

Our first idea for "does not know" was the cluster's founding time. A standby that is older than the transaction defeats it, so
a generated ID now carries a hash of its cluster. Within one cluster, a range knows when it was recovered and when a restore
covered the anchor. An own ID has no birth time, so its status gives the time from which nothing is missing. Calling every such
answer `unknown` would have broken programs that repeat on `not_committed`, so that word is used only while less than a day is known.

Limits: if all disks are put back to an earlier moment, nothing in the cluster can tell, and a commit of the lost time reads as
not committed, which matches the rows. In a restore in place, outcomes later than the restored moment are removed after the rows appear,
before the job ends.

## After a recovery

The outcome under an own ID lies in another range than its writes, so a [recovery](lost-majority.md) can keep either without the other.

**The writes may be lost** ([870](../bugs/870-partial-recovery-acknowledged-a-lost-repeat.md)). Before the survivors serve, one node turns every such commit after the whole time into a refusal. A repeat then fails with `too_old`, and `txn status` gives `unknown`.
If some users' keys start empty, that holds for all outcomes, since nobody knows yet to which time they will be restored.

**Not chosen.** Deleting the outcomes would let a repeat apply twice what did survive. Marking only the unconfirmed tail of the own IDs' log would miss the lagging survivor.
An outcome does not name its keys, so transactions that lost nothing are marked too.

**The outcome may be lost, or its refusal undone** by a restore, a second recovery or a backup that ends midway ([901](../bugs/901-repeats-after-a-recovery.md)).

1. A range stores a *receipt* with the writes, in the same log entry. It has about 40 bytes besides the first key and the ID, and expires with no work of its own. Only a recovery reads it, and refuses each ID that has a receipt and no outcome.
2. A refusal names the time from which it holds. A restore takes those that hold from the rest of its link, and a revert leaves them. `--whole` writes them too, before it reverts. A recovery that may have lost an earlier one's refusals writes them again.
3. Backups wait for the recovery.

**Not chosen.** A standby cuts rows and outcomes at one time. That does nothing for `--keep-partial`, and with `--whole` an idle range of own IDs would cost all writes since the last backup.
Refusing every ID without an outcome would stop such callers for a day. Going by the keys' versions would do that for each hot key.

**Limit.** The last release stored no receipts, so its commits of the day before an upgrade are not covered. Nor does a backup hold them: see [bug 1010](../bugs/1010-restored-outcomes-had-no-receipts.md).
