# 135. A call whose deadline passed while it was read failed as `invalid`

**How it showed.** Once in 30,816 calls on overloaded cores, a sound `Now` failed with `invalid`, which tells a caller not to try again. Found by the independent check of the promises.

**Cause.** Every failure to read a gRPC request was blamed on the request.

**Fix.** Only a request that ends early is. Any other failure is `unavailable`.

**Test.** `TestOnlyARequestThatEndsEarlyIsInvalid`.

**Cost.** None.
