# 4303. A rolling restart in a cluster's first seconds aborts held imports

**Open.** Found by an independent tester.

**How it showed.** Imports were held just after `init`, and the nodes were at once restarted in turn, each after `status --may-stop`. In 7 runs of 9, imports failed with "all nodes have stopped". After a wait of 2 s none did in 3 runs, and a settled cluster lost none in 24 rolling restarts. No row of a failed import appears.

**Likely cause,** by reading. A new voter of the cluster's own tables asks only once a second since when one of them has been up. `job.AwaitHandOn` waits for that before a removal ([4068](4068-replacement-aborts-imports.md)), but nothing does before a stop.

**What a fix would take.** The same wait when a node gets SIGTERM, and in `status --may-stop`. There is no test yet.
