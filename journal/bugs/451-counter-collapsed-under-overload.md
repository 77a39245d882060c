# 451. A shared counter collapsed under overload

**How it showed.** `bench payments --shapes total/add --overload 3 --deadline 1s` made no commit in time, on an idle machine where its best rate was 10,800 a second. No release had this.

**Cause.** Thousands of parts then share the counter. Each prepare and each resolution went through them all several times, under the range's lock. So the holder got slower the further it fell behind.
The simulator cannot show that, since work takes no time there.

**Fix.** A counter's parts are kept in the order of their timestamps, and by slot. A new part looks only at its own slot, and a resolution at its neighbour.

**Tests.** `TestNewPartLooksAtFewOfThoseThatShareItsCounter`, and `TestIndexesOfSharedCountersMissNothing`, which compares the indexes with a full search.
