# 105. A revert to a time that only part of its span had was left half done

**How it showed.** It committed 20,000 rows of one range, met a range that had collected that time, and advised a repeat that could only fail. Found by an independent trial of the operator's tools.

**Cause.** It committed while it scanned, and ranges give up history at different moments.

**Fix.** It first asks every range. If the time leaves the history while it runs, the error says so and no longer advises a repeat.

**Test.** `TestRevertToATimeThatOneRangeHasGivenUpChangesNothing`.

**Cost.** One small read for each range.
