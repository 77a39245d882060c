# 471. A stop took slow peers for silent ones

**How it showed.** In a drill on a starved machine, some ranges waited for a stopped node after another had crashed. The cause below fits that run, but was not shown in it.

**Cause.** A stopping node gave its peers 250 ms to answer, and made no promise to those that were later. Their ranges then had no seal until keepers gave them one.

**Fix.** It waits up to 1.8 s for a peer that it has heard since it asked.

**Test.** `TestStopBesideSlowPeersStillMakesSeals`.
