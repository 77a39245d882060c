# 1030. A resumed TypeScript feed ended before the present, with no error

**How it showed.** By reading, and then staged. No release had cursors. A consumer stops in the middle of an import, and later asks for the changes from that cursor up to the present.
Its node fails before the import's period has ended. The client finishes that period at another node, and then ends the feed. Its last cursor was right, but later writes were missing from the answer.

**Cause.** The client takes the `resolving` time of a feed with no `until` for the present that the first node chose. A feed from within a period has two periods, and named the end of both.

**Fix.** A period that the request's cursor lies within comes with no `resolving`. The cursor already names its end. That also serves callers who finish a cut period by hand.
Python and Java fix the present before they begin, and Go reads the ranges itself, so none of them was affected.

**Tests.** `TestOnlyThePresentIsNamedAsTheEndOfAResumedFeed`, and "a feed that is cut in its cursor's period still goes on to the present".
