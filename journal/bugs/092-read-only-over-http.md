# Bug 92: does a transaction that only reads, over HTTP or gRPC, miss a commit?

**Suspected** from the manual, by the list of promises that was made for a check.

**Found.** Not by either of the manual's ways. With clocks 125 ms apart, a read as of the first read's timestamp does miss a commit in another range. The transaction's commit then fails with
`conflict`, with or without writes, and a snapshot from `now` has it. The Go and TypeScript clients make that check themselves.

**Changed.** The recipe's third step spoke only of writes, so a reader could stop after the second. It now says to commit always. Making every get's timestamp fresh for all ranges would cost each
one a `now`, and a read as of a time may not fail or move because of later versions.

**Test.** `TestTransactionThatOnlyReadsMissesNoCommit`.
