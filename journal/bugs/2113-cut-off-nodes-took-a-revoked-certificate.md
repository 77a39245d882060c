# 2113. Nodes that were cut off took calls from a revoked certificate

**Seen as** a lone node that answered a revoked administrator. Nodes that were cut off together served keys to it too, for as long as the cut lasted.

**Cause.** A node counted as informed on the news of any one peer, and operators' calls were exempt so that a broken cluster could be mended.

**Fix.** A revocation is confirmed only once most members have saved it, so any half has it. A node without the members' lease takes only nodes' certificates, on gRPC and HTTP, and hangs up on the others.
Operators mend such a node with a node's certificate, as `recover apply` already needed. Any node's is taken, not only its own: the holder of one can send gossip, and so give the node a lease anyway.

**What failed.** That still let nodes that were cut off together serve the certificate for up to 10 s after the confirmation. So the command also waits for their lease, if two or more members have lately fallen silent.

**Tests.** `TestNodeThatHasMissedARevocationTakesNoOperatorsCall`, `TestNodesThatHaveMissedARevocationTogetherTakeNoCall`, `TestRevocationIsConfirmedOnlyByMostMembers`, `TestRevocationIsConfirmedOnlyOnceNodesThatAreCutOffTogetherStop`.
