# 1771. A TypeScript scan that waited for its first rows lost its place

**Found by** a tester of the fix of bug 1372, by reading.

**How it showed.** The node sent nothing until then, so after 5 s it counted as lost, and the scan began again at another.

**Cause.** A beat sends the answer's headers, and a scan's timestamp is one of them. So scans had no beats.

**Fix.** They have them. After one, the timestamp comes in a first line. Beats do not extend the scan's timeout.

**Tests.** `TestScanThatHasBeatenGivesItsTimestampInALine`, and one in `misuse.test.ts`.

**Cost.** None. No released client asks for beats.
