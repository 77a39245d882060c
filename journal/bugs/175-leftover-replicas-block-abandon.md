# 175. A returning node's leftover replicas had `node abandon` refused for good

**How it showed.** Found by an independent trial. After a power cut, every range had two sound replicas and waited for a third node that was gone. `status` advised `node abandon`,
which was refused with a pointer to `recover`. A fourth node had come back too, whose replicas had been rebuilt elsewhere long before.

**Cause.** Each replica said which nodes it needed for a majority, by its own descriptor. One that its range has dropped stays until a holder says so, and there was no holder until the node was abandoned.

**Fix.** A replica names no node as needed or awaited once the directory has later ranges for all its keys, and none of those has its store. Their own replicas speak for them, and
the command is still refused [if none of those runs](003-unmounted-volume.md).

**Limit.** A replica that lags but still belongs to its range goes by its own descriptor, since it may know too few of the others to vote.

**Test.** `TestLeftoverReplicasDoNotKeepANodeFromBeingAbandoned`. The trial's script on real processes now ends with the range served.
