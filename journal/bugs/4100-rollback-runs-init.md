# 4100. `helm rollback` to the first revision runs `init` again (open)

**Found by** an independent tester, by reading the chart. It has not been run.

**Cause.** The job that runs `init --if-needed` is no hook, so it is in the first revision's stored manifest, and in every output of `helm template`. A running cluster ignores it. If all volumes are lost, it founds an empty one.

**Why it is open.** As a hook, the job would wait under `helm --wait` for nodes that are not ready without it.

**Test.** None. It needs Helm and a control plane.
