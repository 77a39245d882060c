# 1978. The manual understated the bound of a get's body

**Found by** the same tester as [1977](1977-busy-connection-lost-its-place.md).

**How it showed.** `/v1/get` took a body of 1 MB, where the page on security allowed 64 KiB.

**Cause.** That route takes up to 10,000 keys, and has the bound of a transaction. The table did not name it.

**Fix.** The table names it.

**Not chosen.** The lower bound in the product, which would refuse gets that the page on the API allows.

**Test.** None: only the manual changed.

**Cost.** None.
