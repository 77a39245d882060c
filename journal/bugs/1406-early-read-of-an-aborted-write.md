# 1406. A run saw the write of a transaction that was already aborted

**Found by** the tester of the record.

**How it showed.** A transaction across two ranges ran out of time beside a dead holder, and its status was `aborted`. A later `GetForUpdate` returned its value. That run was thrown away.

**Cause.** The anchor stored the bar, but left the commit in its queue.

**Fix.** A bar of a transaction, or of an attempt, takes the commit out of the queue. That also makes the commits that built on it doubtful.

**Cost.** None measured.

**Tests.** `TestEarlyReadSeesNoWriteOfABarredCommit`.
