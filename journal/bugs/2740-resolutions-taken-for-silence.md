# 2740: a resolution that waited for company was taken for silence

Fixed before any release. `TestCalmNodesSendFewPacketsForQuickFailover` shows it. No answer was wrong.

A holder keeps a committed part's resolution [for its range's next entry](../decisions/commit-across-ranges.md), for up to 200 ms. With permits, a coordinator took any request that was 20 ms old for a sign of a silent store.
Its courier hailed that store every 10 ms, and its router pinged it and inquired after the range. Lightly loaded nodes used a quarter more CPU than the last release.

A resolution that nobody waits for now starts no watch and no inquiry. An abort's still does, since the next attempt waits for it, and so does one of a hot key. [The counts](../decisions/features-cost.md#a-light-load) have the rest.
