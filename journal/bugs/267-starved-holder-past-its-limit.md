# 267. A holder that was short of CPU passed its `ulimit -d`

**How it showed.** `TestLargeTransactionsAcrossRangesStayWithinTheirHoldersCap` lost its holder in one of 28 runs. The node's mapped data had reached the
limit of 1,024 MiB. In that run ten nodes, each with `GOMAXPROCS=32`, shared five cores with four other suites. In the others the largest node mapped 803 to 954 MiB.

**Cause.** Holes in the heap. The collector's limit, 582 MiB here, leaves out pages that were given back, and `ulimit -d` counts them. Each of these transactions takes several
pieces of over 16 MiB. While garbage fills the heap to its limit, they fit no hole, so the runtime maps more and gives as much back elsewhere. Nothing bounded that.
The log of the node that died was not kept, so this is from a run that passed, at its peak of 884 MiB:

| Part | MiB |
|---|---|
| Live at the last collection (446 at most) | 343 |
| Allocated since, mostly garbage | 158 |
| Free and unused in the heap, and the runtime's own | 81 |
| Holes that were given back | 172 |
| Outside the runtime's count: the cache's share, stacks of 27 threads, the program | 130 |

**Fix.** Under a `ulimit -d` below 2 GiB, `yieldToHoles` takes twice the excess of mapped memory off the collector's limit. It takes a third at most, and keeps an eighth
of the limit above what is live, and a sixteenth above that and the runtime's overhead. The second was added by reading, after the runs below: the limit counts goroutines' stacks too, so many of those could have
left the collector no room. The budget, and so the largest transaction, is unchanged. With `GOMAXPROCS=32` the largest node then mapped 841 and 853 MiB with the cluster on five cores, 821 on two, and 809 on one. Those are four runs, within the earlier spread.
That is a margin and no proof: Go cannot move objects, so a control group is still the better cap.

**Cost.** Such a node wakes ten times a second. Once it has mapped more than its limit, it collects more often until it restarts.

**What failed.** Refused parts are sent again whole, and frames were a third of what the holder allocated. Reusing their buffers left the peak at 865 and 901 MiB. Together with the fix it gave 779 to 801 MiB,
too little gain to keep. Waiting for the collector before each frame was not tried: at the peak the heap was within its goal, so nothing would have waited.

**Test.** `TestHeapLimitYieldsToHoles` and `TestCollectorIsToldOfHoles` for the rule. The test that showed it is unchanged, and nearly always passes without the fix too.
