# 267. A holder that was short of CPU passed its `ulimit -d`

**Open.**

**How it showed.** `TestLargeTransactionsAcrossRangesStayWithinTheirHoldersCap` lost its holder in one of 24 runs. The node's mapped data had reached the
limit of 1,024 MiB. In that run ten nodes, each with `GOMAXPROCS=32`, shared five cores with four other suites. In the 22 runs after it, which were less crowded, the largest node
mapped 803 to 936 MiB and had under 700 MiB resident, with five threads of Go as with 32.

**Cause.** Not known: the node's log was not kept. By reading, a large frame from another node is read without waiting for the collector, and a part that finds no turn is
sent again whole. So garbage in pieces of over 16 MiB may map more memory, which counts against that limit for good.

**To try.** Have `awaitFrame` call `AwaitCollector` for such frames, and compare the peaks of `VmData` over many starved runs.

**Test.** That one. It nearly always passes, so it cannot be marked as a known issue.
