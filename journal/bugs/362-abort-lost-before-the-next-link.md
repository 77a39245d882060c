# 362. An abort was lost with all disks until the next link listed it

**How it showed.** A held import was aborted, and all disks were put back to before that. It could then be committed, though the cluster had a backup URL.

**Cause.** Only a link recorded an abort, up to a schedule's whole interval later.

**Fix.** Once every range has accepted the abort, a marker is written at each URL, and nothing waits for that. It is asked wherever a link's word was (I9), so imports decide as before.
Writing it at the decision would be wrong: a range that shows the rows overrules an abort in the status table. Waiting for it would let storage that is down hold up an abort.

What is left cannot be known from inside, and is an assumption of the guarantees: the cluster has no URL, or the node or the storage fails before the marker is stored and no link follows.
So is a chain that loses its end with its cluster, for which `restore` now takes `--expect`.

**Test.** `TestAbortIsRecordedWithTheBackupAheadOfAnyLinkAndWithoutAWait`, `TestRestoreThatExpectsAHeadRefusesAChainThatLostItsEnd`.
