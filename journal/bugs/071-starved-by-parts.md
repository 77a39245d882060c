# 71. Parts starved writes, locking reads and splits

**How it showed.** Beside a steady stream of transactions across ranges, a `Put`, a `GetForUpdate`, an `Exec` on several keys or a split waited until the stream ended. Found by review.

**Cause.** Each waited for the parts in its way, and nothing kept new ones out.

**Fix.** The one rule of [bug 70](070-oldest-goes-first.md), which also has the cost. No younger part takes what an older call waits for.

**Tests.** `TestWriteIsNotStarvedByReadingParts` and the three tests after it.
