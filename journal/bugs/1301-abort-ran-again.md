# Bug 1301: an import committed after its abort had succeeded

**Seen as** `import abort` and `job cancel` that exited 0, seconds before all the rows appeared. It took a restart of the job's node, or a range that was down during the commit.
Found by the testers of imports and of upkeep.

**Cause.** One import could be several jobs. After any `unavailable` the client ran the input again under a new ID, of which the cluster knew nothing. A cancel reached only the job that it named.
`job wait` and `import commit` of the first ID likewise reported a failure of an import that then committed. A start that timed out also left a job behind, and began another.

**Fix.** An import is one job from start to end. If its streamed input is lost, the job says so in its progress, and its caller sends the rows to the job's present node. Any other failure is final.
All tries at a start use one ID. A cancel also replaces an `unavailable` in a job that is still being undone, so that a program's own retry loop stops too.

**Not built.** A chain of jobs, in which a rerun names the one that it follows. Each command that takes an ID would have had to follow the chain, and a node of `c0f6c2cb` would have dropped the link.
With one job, such a node can only fail the import.

**Cost.** An import whose command is killed fails 10 s later. One that meets a range that is down for 15 s in its commit fails, as one from URLs always did. So does one whose caller cannot reach the job's new node,
and one that a node of `c0f6c2cb` adopts. A client of `c0f6c2cb` still reruns its own imports.

**Tests.** `TestAbortIsFinalWheneverItFollowsTheLossOfTheInput`. The recorded workload's `import-unheld-race` aborts imports that are not held; it had aborted only held ones.
