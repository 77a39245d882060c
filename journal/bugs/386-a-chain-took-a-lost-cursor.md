# 386. A chain took a cursor from lost history

**How it showed.** A trial put all disks back to a copy that was newer than the last link, so the chain rightly went on. The cluster refused a cursor from the lost history.
`backup changes` resumed from it, and a consumer that stayed on the chain kept a row that no longer existed.

**Cause.** A chain only carried a cursor's proof along for the cluster to check. A link said which runs its stores were in, but not where their earlier runs had ended.

**Fix.** A link records the ends of the runs since its parent, from gossip, and a joined link those of all its links. The link that covers a cursor's time judges it by the cluster's rule.
Most links have no such run, and cost nothing more. Only stating the gap in the manual was rejected: the cursor is a witness, and it survived.

**Cost.** The first link after a restart may wait up to 3 s for gossip. A chain does not know which old disks were made whole in turn, so two within one link refuse a cursor that both lacked.

**Test.** `TestChainRefusesACursorFromLostHistory`, and `TestProofIsJudgedByLaterRuns`.
