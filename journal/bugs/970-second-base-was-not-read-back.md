# 970. An expiry trusted a base that it had not read back

**How it showed.** By reading. In a directed test, an expiry's first base lost its place, the storage spoilt its second, and the expiry published that and deleted the links. No time could then be restored.

**Cause.** An expiry remembers which chains it has read back, and did so by the job that wrote their first link. Both bases came from the same job.

**Fix.** It goes by the hash of that link's manifest, which covers every block.

**Test.** `TestExpiryReadsBackEachBaseThatItWrites`.
