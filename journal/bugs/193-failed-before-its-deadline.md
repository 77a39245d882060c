# 193. A begun transaction failed for overload before its deadline

**How it showed.** In each of nine recorded runs, a few commits failed with `overloaded` up to 0.34 s before their deadlines, against P10. Found by an independent check of the promises.

**Cause.** The fix of [bug 126](126-deadlines-across-ranges.md) turns away a commit that can no longer get its turn in time, and the client returned that at once.

**Fix.** The Go client returns it at the deadline, as it does for a call that never had credit. A node still answers its gRPC and HTTP callers at once: at the deadline they would get no answer, and so an unknown outcome in place of a certain one.

**Test.** `TestMoreCallersWithDeadlinesKeepTheThroughputAcrossRanges` counts such calls, and had 7,023.

**Cost.** Such a call returns later, and keeps its locks until then.
