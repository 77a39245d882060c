# 45. A locking read of a key that many transactions read ended its node

**How it showed.** 64 callers read one key and wrote in another range. One `GetForUpdate` of that key panicked in the holder.

**Cause.** The bound on a chain of early reads counted every intent on the key, also parts that only read it. With 256 of those
the read waited for the chain's first commit, and there was none.

**Fix.** Only queued commits and commits in flight count. It costs one pass over the key's intents, once there are 256.

**Test.** `TestEarlyReadBesideManyReadingParts`.
