# 4244. A revert went back to a state that its time never had

**Found by** an independent tester.

**How it showed.** A key was written, the time noted, and all disks put back to before the write. `revert --to` that time exited 0 and gave the key its older value. It took no `--stamp`, and in Go it ignored the stamp that the `DB` had kept.

**Cause.** A revert read its time as any `--as-of` does, and those take a bare time from any run.

**Fix.** A revert first has each range judge its time as that of a transaction which reads on. That refuses a time from before a stop of all nodes, or a recovery of those keys, and the revert's reads are then pinned to the run that passed it.
It is an existing request, so it works against nodes of `901ef8be`. `--unproven`, or `RevertUnproven` in Go, is the way on. The command also takes `--stamp`.

**Cost.** A revert across a harmless power cut, or a restart of a single node, needs `--unproven`, since that looks the same. So does the one that `recover` advises. One more request goes to each range.

**Left.**

- A plain read as of a bare time still answers from whichever history the cluster has. Refusing it would hide all history after each power cut, and `scan --as-of` is how an operator checks before `--unproven`. `TestReadAsOfABareTimeGivesOneStateThoughAllDisksWentBack` is expected to fail.
- The client makes the check. An earlier client makes none, nor does a caller that starts a revert's import over gRPC.
- A large revert is a job, which fails in another run than it began in. But all disks could go back between the check and the job's start. Closing that takes a stamp in the job's spec.

**Test.** `TestRevertTakesNoUnprovenTimeUnlessToldTo`.
