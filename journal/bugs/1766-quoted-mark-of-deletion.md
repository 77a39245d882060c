# 1766. `--delete-if 'op="CANCEL"'` deleted nothing

**Found by** a tester of the clients and connectors.

**How it showed.** The import succeeded, and stored the cancelled records over the live rows.

**Cause.** Quotes are part of the value, though `op=""` suggests otherwise.

**Fix.** A cell that differs from the value only by quotes is refused, like one that differs in case.

**Test.** `TestConditionNeedsAValue`.

**Cost.** None.
