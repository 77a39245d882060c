# 1772. A name that gained prefixes applied again what another name had sent first

**Found by** a tester of the fix of bug 1546.

**How it showed.** One name without prefixes committed under an own ID. A second repeated it, and got that outcome. The second then gained a prefix and repeated it again, and it applied.

**Cause.** The outcome named only its author, and a limited caller's IDs are apart from those of every other name.

**Fix.** Before a holder gives a name another's outcome, for a repeat or a status, it stores a reference at the ID's anchor in that name's space. The shared outcome then counts for that name with prefixes too.
The reference has the outcome's timestamp and none of its results. So it says nothing once that outcome has expired or been undone, and recoveries and restores need not know of it. An old node or an old Go client gets `too_old` from it.

**Not chosen.** A copy of the outcome would not lie at the commit's timestamp, which recoveries rely on. Counting any outcome with the same content would join two callers' transactions that merely look alike.
For that reason too, a repeat that never reached a holder leaves nothing: the cluster is then just as if that name had not used the ID.

**Test.** `TestRepeatOfAnothersCommitAfterAFirstPrefix`.

**Cost.** Under TLS, a name's first repeat or status of another's ID takes one replicated write, and keeps a row of about 200 bytes for 25 hours. Each repeat reads its outcome's author. Not timed.
