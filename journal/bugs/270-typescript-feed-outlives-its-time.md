# 270. A bounded TypeScript feed never ran out of time once it had given a row

**How it showed.** An independent trial read the changes of a span whose later range had no majority. The command line failed after 30 s. The TypeScript client gave two rows, and was still waiting at 100 s.

**Cause.** Each line renewed the deadline, also the rows that a repeat of the request only skips.

**Fix.** The deadline starts anew only after a change has been given to the caller.

**Cost.** A repeat that takes longer than `timeoutMs` to skip its rows is not made again if it is cut too.

**Test.** "a feed that never gets past the rows that it has given runs out of time".
