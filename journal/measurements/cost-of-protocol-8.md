# What the fixes since `901ef8be` cost the main job

The main job at [machine size](../../docs/reference/performance.md#machine-size) ran three times for each build, in turn, with no warm-up. The machine had 32 AMD EPYC cores, and ran nothing else.
*Steal* is the time for which those cores waited for its host. Every answer was checked, and none was wrong. Restores were skipped.

| Build | Steal, s | Row operations a core-second | p99 of reads; of transactions, ms | Failed requests |
|---|---|---|---|---|
| `901ef8be` | 54 | 41,462 | 11.7; 52 | 0 |
| `9b1689c5` | 2 | 46,027 | 9.2; 39 | 0 |
| `901ef8be` | 7 | 42,604 | 9.9; 40 | 0 |
| `9b1689c5` | 1 | 46,995 | 8.8; 37 | 0 |
| `901ef8be` | 1 | 47,745 | 9.1; 36 | 0 |
| `9b1689c5` | 1 | 46,335 | 8.8; 36 | 0 |

The medians favour the new build, but the release had more steal. The one pair with none has the new build 3% lower, and 5% under the 48,700 that the manual gives for a build from before these fixes. No fix was timed by itself.

An earlier build, without the rationing of slow followers, ran on a busy host. Steal decided those figures:

| Build | Steal, s | Row operations a core-second | p99 of reads; of transactions, ms | Failed requests |
|---|---|---|---|---|
| `901ef8be` | 402 | 36,774 | 95; 309 | 0 |
| `ac78f596` | 269 | 38,563 | 30; 146 | 0 |
| `901ef8be` | 794 | 32,763 | 9,241; 9,372 | 84,277 |
| `ac78f596` | 3 | 44,141 | 9.9; 41 | 0 |
| `901ef8be` | 77 | 42,107 | 143; 397 | 0 |
| `ac78f596` | 88 | 40,519 | 89; 668 | 0 |
