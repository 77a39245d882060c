# 1402. A node that restarted after splits stayed in doubt for 30 s

**Found by** the tester of the core.

**How it showed.** Now and then the cluster took 30 s to turn healthy after a restart, and always after splits at keys of 1,200 bytes. If another node died meanwhile, ranges waited for an operator.

**Cause.** A store keeps a leader's claim until it has applied the split that creates the replica, and the leader sent no other for 30 s. That one claim could be useless: its leader did not serve yet, or it was dropped for being over 1 KiB.

**Fix.** The leader repeats the claim every 2 s, in a turn, whatever became of the last. A claim's key no longer counts toward its size.
No rule for vouching has changed: each claim is made and judged as before, and a leader could always repeat one.

**Cost.** One small exchange every 2 s for each range whose split a returned store has yet to apply.

**Test.** `TestStoreThatMissedSplitsIsSoonOutOfDoubt`.
