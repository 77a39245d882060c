# 461. A crash long after an import still needed its side files

**How it showed.** On real nodes, a bit was flipped in a recent import's table, and the node was killed before or while it found that. It gave its store up three times out of three, despite the fix of 402.

**Cause.** An import's tables pass the engine's buffer by, so nothing brought on a flush. Until the next cut, which on a quiet node never comes, a start had to apply those entries again.

**Fix.** The store flushes once no side file has come for a second.

**Limit.** During an import, and for two seconds after, a crash together with a bad block in its latest tables still costs the store.

**Test.** `TestABadSideFileCostsNoStoreAtTheFirstCrashAfterItsImport`.
