# 4068. A decommission, or a restart during an upgrade, aborted held imports

**Found by** an independent tester.

**How it showed.** Held imports and running restores failed with "all nodes have stopped while it was undecided", though some node had run throughout. One way was a single `node decommission` of all voters of the cluster's own tables. The other was a restart of the only upgraded node among nodes of protocol 6, or a rollback and a second upgrade.

**Causes.** A new voter of the tables asks the others, within a second, since when one of them has been up. All three could be replaced in less. And nodes of protocol 6 carry no run, so the last newer node took its ID with it, while a job that names a run was judged by that alone.

**Fix.** Before a voter of the tables is removed, `job.AwaitHandOn` waits until one that stays knows the time. In a run that was drawn beside older nodes, a job of another ID is judged by its time, as theirs are.

**Tests.** `TestHeldImportOutlastsTheReplacementOfAllNodes`, `TestJobThatNamesNoRunIsJudgedByItsTime`.

**Cost.** A move of that one range can wait for about a second, and for 5 s if no voter answers. In a run that was drawn beside nodes of protocol 6, an abort outlasts all disks being put back only if the clocks were not set back too. That was already so for the jobs that those nodes began.
