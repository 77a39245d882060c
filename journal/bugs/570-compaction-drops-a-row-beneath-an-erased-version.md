# 570. A compaction dropped a row beneath an erased version

**How it showed.** About one run in 30 of the simulator's seed 3001017 ended with replicas that differed. Once the check named the entries, one replica lacked a committed import's row. In some runs a client read the key as absent.

**Cause.** A compaction drops what lies beneath an old version, and looked only at the runs that it merged. A key was deleted above a held import's row, a collection erased the deletion, and the import committed.
A merge of lower runs still had the deletion but not its erasure, and took the row for garbage. A standby's rewind also erases versions above live ones. No release has the bug.

**Fix.** The sieve names the version that makes an entry garbage, and the merge keeps the entry if a newer run cancels that version.
An erasure that is still in memory does no harm, since the oldest time and the imports' outcomes come from the same tables.

**Wrong guess.** That a replica had kept garbage, or lost an erasure. The one with the extra entry was right.

**Test.** `TestAnErasedEntryMakesNoGarbage`.
