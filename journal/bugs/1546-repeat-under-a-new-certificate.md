# 1546. A repeat applies again if its program restarted with a certificate that gained or lost prefixes

**Open.** Found by reading, while fixing bug 1311.

**How it shows.** A program commits under an own ID, restarts with its first prefix, and repeats the ID. The transaction applies again.

**Cause.** Callers without prefixes share their IDs, and a caller with prefixes has its own. A new client cannot know which its predecessor had.

**What a fix needs.** A commit under one of the two anchors would have to look at the other, and keep it from being used, in one step. The shared outcome would also have to say whose it is, or a limited caller could read another's.
That changes stored outcomes and the commit across ranges. It has not been attempted.

**Test.** `TestRepeatAfterARestartWithAFirstPrefix` is expected to fail.
