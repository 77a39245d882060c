# 1977. A node closed connections that had just been used, and kept idle ones

**Found by** the tester of the promises that were still unjudged.

**How it showed.** A node that was short of places closed 132 connections. Of those, 77 had just been used, while 245 that had been idle for 12 s stayed.

**Cause.** The idlest was sought among the next 64 in a list, and neighbours there had come at the same time.

**Fix.** The list is sorted by idleness, at most four times a second, and the search begins at its front.

**Not chosen.** Looking at all for each new connection, under a lock that every request needs.

**Test.** `TestTheIdlestOfManyLosesItsPlace`.

**Cost.** That sorting, only while places are short.
