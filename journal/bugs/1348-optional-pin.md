# Bug 1348: a standby waited out its whole patience for a pin that it could do without

**Seen as** links and a promotion that each took minutes, on storage that had turned read-only. Found by the tester of jobs.

**Cause.** Calls whose errors are dropped inherited the job's patience.

**Fix.** The pin of a standby or a restore gets 3 s. A backup's notes of progress, the tidying after a job, the deletion of probes and the tracing of damage get none of the job's patience.

**Cost.** Storage that takes over 3 s for a small write gives such jobs no pin. An expiry can then fail them openly.

**Test.** `TestStandbyDoesWithoutAPinThatItCannotWrite`.
