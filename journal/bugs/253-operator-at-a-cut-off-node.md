# 253. An operator's call waited out its deadline at a node that was cut off

**How it showed.** Found by reading, as a sibling of bug 242, and then on simulated time. With one node cut off from its peers but not from clients, a handle that had picked it could change no setting.

**Cause.** The node answered pings, so the call was never given up, and a repeat would have gone to the same one.

**Fix.** Settings, orders, splits, merges and lease moves give a node 5 s, and twice as long after each try that ran out. Repeats go round all nodes.

**Cost.** A split at very many keys is begun again a few times, and passes over the splits that stand.

**Test.** `TestOperatorIsServedWhileANodeIsCutOffFromItsPeers`.
