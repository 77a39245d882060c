# 1772. A name that gained prefixes applied again what another name had sent first

**Found by** a tester of the fix of bug 1546.

**How it showed.** One name without prefixes committed under an own ID. A second repeated it, and got that outcome. The second then gained a prefix and repeated it again, and it applied.

**Cause.** The outcome named only its author, and a limited caller's IDs are apart from those of every other name.

**Fix.** Before a holder gives a name another's outcome, for a repeat or a status, it stores a reference at the ID's anchor in that name's space. The shared outcome then counts for that name with prefixes too.
The reference has the outcome's timestamp and none of its results. So it says nothing once that outcome has expired or been undone, and recoveries and restores need not know of it. An old node or an old Go client gets `too_old` from it.

**Not chosen.** A copy of the outcome would not lie at the commit's timestamp, which recoveries rely on. Counting any outcome with the same content would join two callers' transactions that merely look alike.

**The rest.** A tester of the fix found two ways to lack the reference: the first repeat went to a node of protocol 5, or came after the time to which the cluster was then restored or promoted. A repeat that never reached a holder is a third.
The cluster then holds exactly what it would if that name had never used the ID, and there the call must apply, since a limited caller's IDs are its own. So no node can tell. Only a certificate that listed its name's past could, or [a refusal](2107-repeat-under-unstated-ids.md).

**Test.** `TestRepeatOfAnothersCommitAfterAFirstPrefix`.

**Cost.** Under TLS, a name's first repeat or status of another's ID takes one replicated write, and keeps a row of about 200 bytes for 25 hours. Each repeat reads its outcome's author. Not timed.
