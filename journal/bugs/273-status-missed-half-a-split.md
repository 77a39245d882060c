# 273. `status` could be healthy while a range that had just split lacked a replica

**How it showed.** Found by the simulator: seed 74719 failed once among 5,000 new seeds, and in 5 of 100 repeats. An import split a range while a replaced disk was being refilled.
`status` was healthy, so the scene put another disk back. The right half had only two copies then, and so lost its majority.

**Cause.** `status` asks ranges with a lagging replica again, so that it does not flap. It asked only at each one's first key, and took the answer for the whole. After a split, the right half dropped out of the verdict.

**Fix.** The second look covers all the keys of the first. Drains and `/ready` already walk keys that way, and nothing else asks by first key.

**Cost.** None.

**Test.** `TestSecondLookSeesBothHalvesOfASplit`. The seed then passed 400 repeats.
