# 4074. `init` could found a cluster that no node joined

**Found by** an independent tester.

**How it showed.** Four nodes had a `--join` with the first three, and `init` reached the fourth. It founded the cluster there, and waited in vain. `init` at the others was then refused.

**Cause.** An empty node looks for its cluster only through its own list, and nothing checked that some list led to the founder.

**Fix.** The founder refuses if all listed nodes answer and none of their lists leads to it. If those lists have a DNS name, which may yet come to list it, it waits with the same message.

**Test.** `TestNodeThatNoListLeadsToFoundsNoCluster`.

**Cost.** `init` does not go on to the next endpoint by itself. Its message says to name another.
