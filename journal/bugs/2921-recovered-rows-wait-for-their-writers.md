# 2921. Recovered rows with an index waited for as long as writers kept coming

**How it showed.** In three records of three, keys stayed unserved for over a minute after `recover run`, while `status` was healthy. Backups stood still. All went on when the load ended. No answer was wrong.

**Cause.** Rows that went back show only once their index has ended (N5). That step waited for all earlier parts in the entries' ranges, and each resending of it began the wait anew.
Every writer of those rows leaves such a part, until its refusal by the rows' range has used up its time. So there always was one. The tests of a recovery wrote only to sound ranges meanwhile.

**Fix.** The end of an index waits only for the parts that have looked up in it, which is all that N2 needs. No new ones come, since the range refuses them. The removal of a mark waits for none.

**Not changed.** `status` does not name a range that waits for an index to end. That now takes about 2 s for each index over it.

**Tests.** `TestRecoveredRangeWithAnIndexServesThoughWritersKeepComing`, and `TestIndexEndsAboveAnEarlierLookupsCommit` for the wait that remains.
