# 4068. A decommission aborted held imports, and a restart during an upgrade still can

**Found by** an independent tester.

**How it showed.** Held imports and running restores failed with "all nodes have stopped while it was undecided", though some node had run throughout. One way was a single `node decommission` of all voters of the cluster's own tables. The other was a restart of the only upgraded node among nodes of protocol 6, or a rollback and a second upgrade.

**Causes.** A new voter of the tables asks the others, within a second, since when one of them has been up. All three could be replaced in less. And nodes of protocol 6 carry no run, so the last newer node took its ID with it, while a job that names a run was judged by that alone.

**Fix, for the decommission.** Before a voter of the tables is removed, `job.AwaitHandOn` waits until one that stays knows the time.

**Open: the restart beside protocol 6.** A fix was tried and taken back. In a run that was drawn beside older nodes, it judged a job of another ID by its time. But an older node that was only paused backdates the run too, so that fix widened [4300](4300-paused-node-hides-old-disks.md): of 8 aborted imports, all committed. Without it 2 and 4 did, and in the last release 2, 3 and 5. An import that fails can be run again, and an aborted one that commits cannot be taken back. A real fix needs proof that the older node was in touch throughout, which protocol 6 does not give.

**Tests.** `TestHeldImportOutlastsTheReplacementOfAllNodes`. `TestHeldImportOutlastsARollbackToReleasedProgram` is expected to fail.

**Cost.** A move of that one range can wait for about a second, and for 5 s if no voter answers.
