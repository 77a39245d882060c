# 1772. A name that gains prefixes no longer shares the IDs that other names have used

**Open.** Found by a tester of the fix of bug 1546.

**How it shows.** One name without prefixes commits under an own ID. A second repeats it, and gets that outcome. The second then gains a prefix and repeats it again, and it applies.

**Cause.** The outcome names only its author, and a limited caller's IDs are apart from those of every other name.

**What a fix needs.** A repeat by another name would have to store a copy of the outcome in that name's space before it is answered. That row would not lie at the commit's timestamp, which restores and recoveries rely on. It has not been tried.
Counting any outcome with the same content would join two callers' transactions that merely look alike.

**Test.** `TestRepeatOfAnothersCommitAfterAFirstPrefix` is expected to fail.
