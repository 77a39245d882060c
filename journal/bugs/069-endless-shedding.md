# 69. A client went on failing calls after an overload

**How it showed.** For 20 s after an overload of 4 s, 85% of a client's calls failed with `ErrOverloaded`, with next to nothing in flight. Found by review.

**Cause.** While shedding, a call failed even if it had credit and waited only for its process's next lap. Those failures counted as growth, which kept the order.

**Fix.** Only a call without credit, or behind a queue that stands, is shed.

**Test.** `TestCallThatWaitsOnlyForItsProcessIsNotShed`.

**Cost.** A call that has credit may wait up to 100 ms before it fails.
