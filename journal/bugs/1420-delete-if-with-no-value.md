# 1420. `--delete-if op=` deleted all ordinary rows

**Found by** the tester of files.

**How it showed.** With `--delete-if "op=$MARK"` and the variable unset, every row with a blank `op` was deleted, and the cancelled ones were stored.

**Cause.** An empty value was the way to name blank cells.

**Fix.** It is refused. Blank cells are `op=""`. `op=null` now meets JSON's `null`, which it used to pass over in silence.

**Test.** `TestConditionNeedsAValue`.

**Cost.** A script that meant blank cells must change its flag.
