# 245. A TypeScript `update` never heard of its conflict behind a long queue

**How it showed.** A test of whether a lock call that times out starves an `update`. It does not, since the next run keeps its age. But the first run's commit was sent until the deadline, and ended as `outcome_unknown`.

**Cause.** The gateway [repeats a commit without its claim](188-typescript-update-starves.md) before it reports a conflict. The repeat was the youngest in the queue, so it outlasted `nodeTimeoutMs` each time, in spite of [fix 231](231-typescript-resend-loses-its-place.md).

**Fix.** The repeat carries its age in `Commit.since`. Older nodes ignore that.

**Test.** "so does an update, though its calls for the lock time out".
