# 46. One small transaction with many gets ended a majority

**How it showed.** 20,000 gets of one value of 1 MiB ended the holder, and then the next holder, to which the router sent the request
again. So did 60 ranges with 15 MiB of results each. Found by review.

**Cause.** `Plan.Run` copied every value and applied the limit of 16 MiB afterwards. Across ranges the limit held for each part, and
the sum was looked at only under a caller's own ID, once all parts had answered.

**Fix.** A plan stops reading at the limit. A transaction has *room* for values, which its coordinator shares out among the parts by their numbers of
gets. A part that needs more keeps no rows, prepares nothing and says what it needs. If the sum is over the limit the transaction is refused; otherwise
the next attempt gives each part its need. A holder of the last release ignores the share, and behaves as it did.

**Tests.** `TestGetsOverTheLimitAreNotAllRead` in `internal/ranges/txn`, `TestPartsShareTheLimitOnResults` in `internal/cluster/coordinate`, and
`test/guards/gets_test.go` on capped nodes.

**Cost.** Results that are large and unevenly spread take a second attempt. Over 16 MiB of results across ranges, which a generated ID used to get, are now refused.
Preparing the parts in waves would have needed no new field, but a transaction over many ranges would have taken a round trip for each.
