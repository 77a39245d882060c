# 287. In TypeScript, an invalid `Date` as a time read the present

**How it showed.** Found by an independent trial, calling the client from JavaScript. With such an `asOf` or `until`, the call went on as if none had been given. A `bigint` was retried until the timeout.

**Cause.** JSON makes `null` of an invalid `Date` and of `NaN`, and a node takes that for an absent field.

**Fix.** A time that would not be sent as text is refused as `invalid`. A valid `Date` works as before.

**Cost.** None.

**Test.** "nothing that a caller gives is ignored".
