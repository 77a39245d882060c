# 1182. Beside a lost zone, `status` gave the wrong advice

**How it showed.** [A new reader](../measurements/manual-tried.md) followed the runbook with a zone and a fourth node down. `status` offered to decommission each of the zone's nodes, which the runbook advises against. It left out the fourth, and blamed the network.

**Cause.** It named the first three silent nodes by number, with one advice for all.

**Fix.** Nodes outside a lost zone come first, and only they get that advice or count toward a fault of the network. A node that runs but cannot rejoin is silent too, so the advice also points to its log.

**Test.** `TestSilentNodeBesideALostZoneIsNamedAndTheZonesNodesAreNotOfferedForRemoval`.
