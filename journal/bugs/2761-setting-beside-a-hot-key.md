# 2761. Reading one more key cost a hot key nine tenths of its rate

**Found by** [timing other shapes](../decisions/retries-by-hand.md#other-shapes) in the simulator.

**Cause.** An `Update` that read a setting and locked a hot key was never replayed, so each turn held two rounds of replication. If the setting came first, the locking read met a newer version, and that answer did not tell of the queue.
If it came second, it took no lock, and only a second lock led to a replay.

**Fix.** Such a read is answered with the present and the key's heat. Any second read of single keys leads to a replay.

**Test.** `TestHotKeyKeepsItsRateInCompany`.
