# 2390: A hedged read went on from a time outside the history

A follower reads at its floor. Collection raises the floor only to the holder's high-water mark, so the floor of a range that nobody has used for a while lies below its oldest readable time.
Two reads of the present went on from there, and failed with `not_covered`:

- `GetMany` reads a key again at the time of the newest row. That could lie between the floor and the oldest time.
- A follower answers a scan that reaches its limit, since no page follows. But every scan's first page has since had a limit of 1,000 rows.

No answer was wrong. A second reading of the rules found both.

Raising the floor with each collection would not have been enough: ranges already have such floors, and an era can refuse an old time too.
So the client asks the holder in both cases. `TestHedgedReadsOfAnIdleRangeNeedNoHistory` shows them.
