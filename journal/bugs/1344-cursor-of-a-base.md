# 1344. After an expiry, a cursor from the backup had no proof

**Found by** the tester of feeds.

**How it showed.** `backup scan --with-cursor` at a base's time gave a cursor that the cluster took after all disks were put back.

**Cause.** A base copied a list of its link's fields, which lacked the proof.

**Fix.** A base starts as a copy of the whole manifest, and drops what it must. For a base that `c0f6c2cb` made, the cursor takes the next link's proof, and is refused until there is one.

**Cost.** None.

**Tests.** `TestCursorOfABaseShowsALoss`.
