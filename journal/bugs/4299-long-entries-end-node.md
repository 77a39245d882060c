# 4299. Indexed transactions with long keys ended a node of 1 GiB

**Found by** an independent tester, after the fix of [4041](4041-entries-were-not-charged.md). Under eight indexes, 60 HTTP callers sent 950 puts with keys of 2,000 bytes: 2 MB, with 15 MB of entries.
One of three nodes under a `ulimit -d` of 1 GiB ended within seconds.

**A wrong guess.** That the entries were charged too little, so that several such commits were in flight. One already takes three quarters of the budget's rows, and goes alone.

**Cause.** Holes in the heap, as in [267](267-starved-holder-past-its-limit.md). Heap profiles, taken each second until the node ended, showed 212 MiB live at most. The runtime's own figures for a node that ended, in MiB:

| Second | In use | Mapped for the heap | Of that, given back | Counted by `ulimit -d` |
|---|---|---|---|---|
| 4.1 | 346 | 458 | 19 | 715 |
| 5.4 | 199 | 598 | 274 | 863 |
| 6.6 | 281 | 677 | 351 | 943 |
| 8.4 | 287 | 758 | 444 | 1,023 |

The profile of allocations shows what was mapped. From about the fifth second the entries go to another range as one part of 14.75 MiB. Its holder copies that about a dozen times, from the frame to the log to the tables, and such pieces were over half of all that it allocated.
Small objects had by then been spread over 458 MiB. The pieces fit few of the holes between them, so they took 300 MiB more, which is what the collector then let the heap hold. A heap can so map twice its limit.
The fix of 267 lowered the limit only once the mapping had passed it. That is too late, since Go moves no object and unmaps nothing.

**Fix.** Under a `ulimit -d` below 2 GiB the collector works to half of the heap's limit from the start. What is live keeps the same room as before, up to the whole limit. The budget is unchanged.
The number of connections now follows the heap's configured limit, and not the collector's present one.

| The collector's limit | Runs of the tester's script | Most that a node mapped, in MiB |
|---|---|---|
| Lowered by a third, after the holes | A node ended in 3 of 3, after 6 to 16 s | |
| Two thirds from the start | None ended in 3, of 45 s | 960 to 989 |
| **Half from the start** | None ended in 3, of 14 to 45 s | 841 to 848 |

The shorter runs ended at a limit on the test's disk.

**Test.** `TestCollectorLeavesRoomForHolesBeforeThereAreAny` and `TestHeapLimitYieldsToHoles`, for the rule. No test runs the load itself, which writes gigabytes.

**Cost.** Such a node collects more often once over about 50 MiB is live. The script had 274 answers in 45 s, against 355 to 389 at two thirds, but the machine was busier too. Nodes under a control group, or with `GOMEMLIMIT`, are unchanged.

**What is left.** This is a margin and no proof: a heap with over half of its limit live can still map more. The copies remain, and avoiding the largest would change how a part is stored. A control group is the better cap.
