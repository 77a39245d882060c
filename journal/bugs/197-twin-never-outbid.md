# 197. A store with no replicas ran on beside its copy

**How it showed.** `TestOriginalWithNoReplicasStopsOnceItsCopyHasTakenOver` failed in a quarter of its runs, once [173](173-old-twin-harms-the-sound-store.md) had shifted the copy's start by a second.

**Cause.** Such a store learns that it has [lost](129-store-left-behind.md) only once gossip brings it the other's record. The winner outbid it by one version, but with their beats in step the loser
was always at that version already. The peers kept the loser's record and address.

**Fix.** A store outbids a record of its own by 64 versions.

**Test.** `TestTwinThatHearsLateStillMakesItselfHeard`. The staged test failed in 55 of 200 seeds before, and in none of 150 after.
