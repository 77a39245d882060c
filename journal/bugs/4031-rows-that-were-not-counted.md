# 4031. One message could end a node

**Found by** an independent tester. A message of 40 MB on the batched stream, from a certificate that could only read, had 20 million empty writes in `Step.lookup`. A commit of 56 MB had 21 million in the text of a lookup's `read`.
Each ended a node of 2 GiB in about 5 s.

**Cause.** Rows were counted before a request was decoded, but at a fixed depth. The lists of a step's lookup lie one level further down, and the text is a transaction encoded in a string. Each counted as one row.

**Fix.** `wire.CountRows` walks the message by its descriptor, and counts the items of every list at any depth. gRPC, the batched stream and the transactions in routers' frames all use it, and JSON counts a lookup's text in the same way.
That text may now hold only a time and reads. A lookup's `equals` in JSON is decoded in pieces, like other lists.

While writing the count it turned out that the generated decoder goes on past some tags that `protowire` refuses, so a count that stopped at damage could be evaded. What cannot be parsed now counts as a row for each two bytes.

**Tests.** `TestEveryListOfEveryRequestIsCounted` finds the lists by the services' descriptors, so it covers new ones. Also `TestRowsAreCountedWhereverTheyLie`, `TestLookupsReadIsNotDecodedUntilThereIsRoom` and `TestWhatIsPackedOrDamagedCountsAsWhatItCouldBecome`.

**Cost.** A lookup's text is decoded from base64 twice.
