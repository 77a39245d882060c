# 135. A call whose deadline passed while it was read failed as `invalid`

**How it showed.** Once in 30,816 calls on overloaded cores, a sound `Now` failed with `invalid`, which tells a caller not to try again. So did `waybill txn` when its timeout ended as it read its input, and an HTTP body that stalled. Found by the independent check of the promises.

**Cause.** Every failure to read a request was blamed on the request.

**Fix.** A deadline or a cancellation is `unavailable`, as is any failure of a gRPC stream but an early end.

**Test.** `TestOnlyARequestThatEndsEarlyIsInvalid`, `TestRequestThatTakesTooLongIsNotCalledInvalid`.

**Cost.** None.
