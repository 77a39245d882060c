# 2501. A large split dealt its ranges out unevenly

**How it showed.** After one split into 60,000 ranges, 30 nodes had 2,900 to 12,500 replicas each. The load that followed filled one disk while most were under half full, and failed.

**Cause.** The node moves the first few hundred ranges to their homes, for a third of the call's time, and then splits those where they are. The client gave its first try 5 s, whatever its size or its caller's deadline.
So 221 of 378 moves were made, and later tries found the ranges already split. We first suspected the balancer, and then refused moves.

**Fix.** A split's first try gets 20 ms more for each key, up to two minutes. The same split then gave every node 5,999 to 6,013 replicas.

**Left.** A caller's own short deadline still cuts the deal short, and balance then takes many minutes.

**Test.** `TestManySplitsAreDealtOutThoughThatTakesSeconds`.
