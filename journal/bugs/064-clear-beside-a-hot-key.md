# 64. An abort or a `skip` import beside a hot key never ended

**How it showed.** Found by review. Clearing or counting an import's rows walked the whole history of every key between them in one step, 18 to 28 s.
The step starts over if the range's state changes, as it does for each link of a backup.

**Fix.** A page ends before a key that would overfill it, and that key gets a page of its own. There the row is looked for at the import's first position, and then only among the versions
written since. That search goes in pages too. The holder remembers how far it got, which no change of state makes untrue.

**Test.** `TestClearingPassesALongHistoryInPages`, and the engine's model test. In the review's case, with 56 million versions and a link every 5 s, each job took under 0.3 s.
