# 2001. Python's and Java's followers from the present were refused after a takeover

**Found by** a tester of the clients, who tried to break the fix of 1741.

**How it showed.** In a promoted or restored cluster, a follower with no start failed at once with `not_covered`, until `alone_since` was set.

**Cause.** Both clients turned the present into a bare time, so that a repeated request starts at the same one. Since 1741's fix, such a cluster refuses a bare start that is no whole millisecond.

**Fix.** They first read, and drop, the period from the last whole millisecond to that present, and then follow from its cursor.

**Test.** None. One was written, but failed in its set-up and was removed. No run has shown that the fix works.

**Cost.** One more request when such a follower starts.
