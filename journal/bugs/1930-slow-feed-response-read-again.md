# 1930. Python's and Java's feeds ask again for a response that is slow to arrive

**Open.** No fix has been tried.

**Found by** the tester of the clients and interfaces.

**How it shows.** With default options, a feed of six rows of 1 MB over 1 Mbit/s took 26 MB and 203 s. A scan of them, and TypeScript's feed, took 6 MB and 47 s. All rows arrived. Rows of 1 kB are not affected.

**Cause.** `_responses` in Python and `Feed.Attempt.next` in Java give each whole response the node timeout, though its bytes are arriving. gRPC shows them no part of a message, and a feed's responses are not cut into pieces as the batched stream's answers are.
The patience grows with each try, but is forgotten after each new version. Each try starts at the last cursor, so the cost grows with the square of a period's rows.

**A fix** needs responses in pieces, in the node and both clients. A longer limit alone would keep a feed longer at a node that has fallen silent.

**Test.** `TestFeedWaitsForAResponseThatIsSlowToArrive`, which is expected to fail in both languages. With its node timeout of 1 s, Python asks again even before the feed's own limit of 2 s. That has not been traced.
