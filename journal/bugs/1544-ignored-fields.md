# 1544. Misplaced fields silently changed a call over gRPC and HTTP

**Found by** a tester of the clients and the APIs.

**How it showed.** A write with a `delta` and no `kind` was acknowledged, and replaced a balance by an empty value. `/v1/get?as_of=T` read the present.

**Cause.** Two copies of the conversion of a write each dropped the fields of other kinds. Nothing looked at a URL's query.

**Fix.** One function converts a write, and refuses a field that its kind does not use. A query is refused.

**Tests.** `TestWriteWithAFieldOfAnotherKindIsRefused` and `TestQueryIsRefused`.
