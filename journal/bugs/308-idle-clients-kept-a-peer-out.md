# 308. Idle clients kept a restarted node out

**How it showed.** Pools of idle HTTP connections filled two nodes. The third was restarted, and stayed out until they left. `status` reached only that one, and pointed to `recover`.

**Cause.** One count bounded all connections, and the newest was refused before anybody knew whose it was.

**Fix.** A new connection is always accepted, in place of an idle one. Clients leave an eighth of the places to others, and a peer takes a client's if it must. See [accounts](../decisions/accounts.md).

**Tests.** `TestIdleClientsKeepOutNeitherARestartedNodeNorAnOperator`, `TestClientsLeavePlacesForOperatorsAndPeers`.
