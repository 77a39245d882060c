# 272. A feed was silent while a node read many lineages

**How it showed.** Found by reading the fix of [bug 265](261-feed-silent-while-it-works.md). With a position that named 100 absent stores, and a round trip of 100 ms between nodes,
a simulated feed gave nothing for 59 s. The TypeScript client leaves a node after 5 s.

**Cause.** The node read one store's row after another, and began again each time that the call's patience ran out.

**Fix.** It reads them in one batch.

**Not affected.** A feed that passed 1,500 unchanged ranges at that distance took 30 s, and was never silent for a second.

**Test.** `TestFeedShowsLifeWhileItAsksAboutManyAbsentStores`.
