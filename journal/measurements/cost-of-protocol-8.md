# What the fixes since `901ef8be` cost the main job

The main job at [machine size](../../docs/reference/performance.md#machine-size) ran three times for each build, in turn, with no warm-up. The machine had 32 AMD EPYC cores, and ran nothing else.
Its host was busy, so *steal* is the time for which those cores waited for it. Every answer was checked, and none was wrong. Restores were skipped.

| Build | Steal, s | Row operations a core-second | p99 of reads; of transactions, ms | Failed requests |
|---|---|---|---|---|
| `901ef8be` | 402 | 36,774 | 95; 309 | 0 |
| `ac78f596` | 269 | 38,563 | 30; 146 | 0 |
| `901ef8be` | 794 | 32,763 | 9,241; 9,372 | 84,277 |
| `ac78f596` | 3 | 44,141 | 9.9; 41 | 0 |
| `901ef8be` | 77 | 42,107 | 143; 397 | 0 |
| `ac78f596` | 88 | 40,519 | 89; 668 | 0 |

Steal decides these figures more than the build does. The only pair with like steal has the new build 4% lower. `ac78f596` has the fixes of the engine, of reads and of requests' memory, but not yet the rationing of slow followers.
