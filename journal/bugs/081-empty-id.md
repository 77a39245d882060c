# 81. The TypeScript client applied a write twice, and called an applied one failed

**How it showed.** Under `id: ""`, one lost answer made an add of 100 leave 200. A proxy's JSON error was taken for the node's, and its 200 for a commit. Found by review.

**Cause.** An empty ID meant none, so each copy of the request got a new one. Any JSON counted as a node's answer.

**Fix.** An empty ID is refused in Go, HTTP and TypeScript; gRPC cannot tell it from none. An answer without the cluster's header settles nothing, unless it refuses
the request with 400, 403 or 409 and a known code. An `update` that only scans an empty span no longer fails.

**Test.** `retry.test.ts`, `TestEmptyIDIsRefused`, `TestReadTxnRefusesWhatItWouldHaveToGuess`.

**Cost.** A proxy must pass the header on. A write to a node that has no cluster yet ends as `outcome_unknown` in TypeScript.
