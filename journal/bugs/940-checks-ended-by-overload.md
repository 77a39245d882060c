# 940. An overload ended the ledger workload's checks

**How it showed.** With 11 M shipments and 16 client processes, a scan after the traffic was refused as `overloaded`. The run ended before its restores, and printed no report.

**Cause.** Each process scans up to 128 spans at once, which can be more than a small cluster serves. Only the loading and the purge waited out a refusal.

**Fix.** All that a run does beside its timed requests, probes and lease moves waits and goes on: a scan from behind its last row, and splits, jobs and the settling of outcomes from their start.
A run that fails for another reason prints its report, with the figures under `unchecked`.

**Not chosen.** Fewer scans at once would only move the size at which it happens, and would slow the checks of a large cluster.

**Tests.** `TestACheckOutlastsAnOverload`, `TestARunThatIsBrokenOffKeepsItsLatencies`.
