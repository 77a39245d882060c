# 162. Test clusters could pick each other's ports

**How it showed.** `TestRunbookAwaitedNode` failed once, since a node's port was in use at its start. Found by a run of CI.

**Cause.** By reading: clusters of `dev` claim their hundred ports, but the fault suite and `test/bulk` picked from the same range with no claim. Which process had the port was not seen.

**Fix.** All three claim, by one piece of code.

**Test.** `TestClustersShareNoPortThatIsFreeForNow`.

**Cost.** None.
