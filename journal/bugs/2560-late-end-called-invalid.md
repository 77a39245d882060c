# 2560. A large transaction whose input ended late was called invalid

**How it showed.** In a record of 143,464 calls, one `waybill txn --timeout 15ms` failed with `invalid`: "the request has more after its one JSON object". Its input was sound. Nothing was applied, but a caller does not repeat an invalid call.

**Cause.** A request of over 64 KiB is read in pieces. Any error of the read that looks for its end, or for its first brace, was taken for a fault of the text. Here it was the deadline. `/v1/txn` reads in the same way.

**Fix.** Both places give the source's error, so a deadline is `unavailable`.

**Test.** `TestLargeRequestThatStallsBeforeOrAfterItsObjectIsNotCalledInvalid`.
