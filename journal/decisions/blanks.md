# Blanks: periods that have versions, but no state

## The problem

Two clusters answered for times of which they knew nothing true: a standby [in its primary's reverted period](../bugs/2104-standby-shows-reverted-period.md), and a cluster [before the restore that filled it](../bugs/2110-restored-cluster-denies-past.md).
Scripts showed both on real nodes. Nothing here was chosen by speed, and nothing was timed.

## The decision

A range stores a list of *blanks*, which become [eras](eras.md). It gives no row as of a time in one, and no feed ends there by its caller's choice. Feeds and histories still pass over it.
A link names the same periods in `reverted`, which the last release's readers heed too, and a standby hands them from its links to its ranges.

| For the standby | Verdict |
|---|---|
| Stop at such a link | Simplest, but costs a reload though its keys lost nothing, and mends no standby that has passed one. It is what happens before protocol 7 |
| Reuse the recovery's record of forfeits | That also turns outcomes into `aborted`, which is wrong for a filled cluster |

| For the restore | Verdict |
|---|---|
| Raise the oldest time, as a standby's first load does | Breaks a chain, a feed or a standby that was set up on the empty cluster |
| Refuse the past of every restored span | A cluster that takes in one tenant could no longer be restored as a whole to any earlier time. The undo of `--replace-span` would go too |
| Refuse all earlier times if the cluster is empty | One that was purged and then filled would lose every backup of its own past |
| **Refuse the time for which it stood empty** | Chosen. That state has no row, so nothing is lost by refusing it |

A cluster's own backup, a restore under a prefix and one beside live rows leave no blank. Clients of that cluster really saw those keys absent.

## Wrong guesses

The first plan was to look for emptiness after the commit, as of the time before it. That read passes over every restored row. The job now looks just after its reservation,
and after the commit only at the keys beside its target.

A blank was first refused to every reader. `recover --whole` may go back to just before a restore, and its revert then never ended, as `TestRepeatOfARestoredCommitWhoseOutcomeIsLostAppliesOnce` showed.
Its reads now pass that blank, and its plan knows the others.
