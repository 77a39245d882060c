# 1432. An empty span inside a caller's prefix was refused

**Found by** the tester of access.

**How it showed.** `scan --from invoice/1 --to invoice/1` failed with `permission_denied` for the key `\x00`.

**Cause.** A scan of an empty span checks its time by reading a key, and took the first of all.

**Fix.** It reads the span's own start or, if that ends the caller's prefix, the key just below.

**Test.** `TestEmptySpanWithinACallersPrefixHasNoRows`.

**Cost.** None.
