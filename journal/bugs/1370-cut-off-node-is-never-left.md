# 1370. Python and Java never left a node that was cut off

**Found by** the tester of the Python and Java clients.

**How it showed.** With a timeout of 4 s, every call failed for as long as one node was cut off from its peers, though the majority served.

**Cause.** A node was avoided only by a call's second try, and there was no time for one. Its beats kept the stream open.

**Fix.** A beat says whether its node hears from a majority. Each connection judges its node: one that is cut off, quiet for a second, or has lately failed a call comes last, whatever the hints say. Over HTTP such a node sends no beats, and TypeScript counts a node's silence across calls.

**Tests.** `TestCutOffNodeIsLeft`, for every client, with timeouts of 1 s and 60 s.

**A second try.** A tester of the fix kept TypeScript at a cut-off node by calling `now`, which that still answers. A node that uses up a call's time is now left too, as `misuse.test.ts` shows.
