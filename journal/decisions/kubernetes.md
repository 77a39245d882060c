# The chart's jobs ask Waybill when a node may go

## The problem

A trial with processes and names found that pods which start in order wait for ever, that a second `init` fails a hook, that cert-manager's files were not read,
and that a decommissioned node's volume stops its pod after scaling up again. Two more follow from having a StatefulSet for each zone. Kubernetes updates
each set by itself and heeds no disruption budget as it does, so an update would stop three nodes at once. A smaller count takes a node from every zone at once.

## Options

None of the first three was built, so they have no figures.

| Option | Verdict |
|---|---|
| One StatefulSet for all zones | Updates in turn, but a pod learns its zone only from its machine's labels, and readiness says less than health |
| A hook before each stop, which waits for its turn | Needs no API server. But it needs a lock across the cluster, all three pods leave the service while they wait, and an uninstall would hang |
| An operator | Always running, with its own resource and upgrades, for two steps |
| `OnDelete`, and two jobs in Helm's hooks | Chosen. `kubernetes roll` keeps no state, and evicts, so that the budget also covers a drain at the same moment |

The jobs are in the one program, and make their five kinds of call with `net/http`. Kubernetes' client would be a dependency of everyone who imports the module.

`init` is a plain job of the install. As a hook it would come after `helm --wait`, which waits for readiness, which waits for `init`.
In an upgrade it could found an empty cluster where all volumes had been lost.

A decommissioned store could start afresh by itself, but its pod is restarted as soon as it exits, and would join again before the set shrinks.
So `kubernetes shrink` deletes the claims of exactly the nodes that it has just decommissioned. Kubernetes' own policy of deleting claims on scaling would also delete them after a scaling by hand.

My first rule for a roll replaced only pods that were ready or crashed. A bad update that leaves a pod running and never ready would then have blocked its own rollback.

## Left

The plays need root and take minutes of real time, so `.ci/run` only lints the chart. A node whose store was lost with its volume's zone needs its claim deleted by hand.
