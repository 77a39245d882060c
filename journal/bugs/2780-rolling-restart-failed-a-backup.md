# 2780. A rolling restart failed a long backup

**How it showed.** On [30 servers](../measurements/where-the-time-goes.md), two full backups in a row failed while the nodes were restarted zone by zone. The first had run for eight minutes.

**Cause.** A task gave up at its third failure once its patience, a minute or two from the first, had passed. An export took 100 s there, so three restarts that met one task were enough, though hundreds of others succeeded meanwhile.
This was read from the jobs' errors and times. The task's own tries were not logged.

**Fix.** The patience begins anew at a failure if any other task has succeeded since the last. A task that can never succeed therefore ends its job only once the others are done.

**Test.** `TestLongTaskOutlastsARollingRestartWhileOthersSucceed`.
