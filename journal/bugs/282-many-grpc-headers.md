# 282. gRPC calls of many empty headers ended a node

**How it showed.** Found by an independent trial. 9,990 open calls with the `read` role each had 900 empty headers. A node capped at 1 GiB died within 21 s, in 3 runs of 3. It is the twin of [bug 279](279-many-http-headers.md).

**Cause.** A call keeps its headers while it is open, and only the calls were counted.

**Fix.** A client's call may have 200 headers, and counts once more for each 8 KiB that they take. The same scene then left the node alive at 118 MB.

**Cost.** More are refused as `invalid`, and a node has fewer than 10,000 calls open if their headers are that large.

**Test.** `TestOpenCallsAreBoundedByTheirHeadersToo`.
