# 1760. Over HTTP, `"if": null` made a write unconditional

**Found by** a tester of the fix of bug 1314.

**How it showed.** A program that had failed to build its conditions sent `null` for them, and its write applied.

**Cause.** The list of fields that may not be null lacked `if`, and likewise `reads`, `read_timestamp` and `limit`. A request of over 64 KiB passed a null list over without that check.

**Fix.** All four are refused, at any size.

**Test.** `TestNullDoesNotMakeAnotherCall`.

**Cost.** A program that encodes an empty list as `null` must send `[]`, or leave the field out.
