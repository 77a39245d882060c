# 3123. `init` could end with `outcome_unknown` though nothing had failed

**Found by** the outside check, in 2 of 11 starts of six nodes with TLS on three busy cores.

**Cause.** The founder closed its clients' connections half a second after it began to serve. By reading, it had admitted nodes that had not gossiped yet, and so lacked the members' lease for a moment.
The client asked again, and was refused as any second `init` is. Any lost answer had that effect.

**Fix.** Each use of `init` has a random name. The founder answers a repeat of the one that founded it as it would have the first, for as long as it runs.

**Test.** `TestInitWhoseConnectionIsCutLearnsThatItFoundedTheCluster`.
