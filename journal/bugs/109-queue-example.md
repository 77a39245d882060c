# 109. The example of a queue took other queues' items

**How it showed.** `dequeue("a")` would take the items of `a/b`. An independent review of the clients found it in the code.

**Cause.** Names were not escaped, as those of the example of an index are.

**Fix.** They are.

**Test.** `TestQueueDoesNotTakeTheItemsOfOneWhoseNameStartsWithItsOwn`.

**Cost.** None.
