# 85. Running a revert again, as it advised, put the mistake back

**How it showed.** `revert --to -10m` stopped part-way and said to run it again. By then `-10m` lay after the mistake. Found by review.

**Cause.** The error did not name the resolved time, and an unknown outcome of the first commit got no advice at all.

**Fix.** Every unknown outcome of a revert names the timestamp to repeat it with, and warns that a relative time has moved on.

**Test.** `TestRevertThatStopsPartWayNamesItsTimestamp`.

**Cost.** None.
