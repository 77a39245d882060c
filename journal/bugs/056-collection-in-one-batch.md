# 56. Collecting a hot key ended all its replicas' nodes, at every start

**How it showed.** Found by review. With default settings, a key with 1,600 writes a second had too much
garbage for one batch after 31 hours. The entry was committed, so all three nodes exited, and again after each start. Settling 45,000 large rows did the same.

**Cause.** A page ended only after a whole key and counted no bytes, and a replica applied it as one batch, which the tree refuses above 1.48 GiB.

**Fix.** A replica commits a collection in batches of a quarter of the write buffer, whatever the entry holds, so an entry that is already in a log applies too.
Only the last batch has the applied index. The earlier ones may survive a crash (R2), so they must change no read: a key's deciding deletion is erased
after all beneath it, and `History` stops at the version that a read at the range's oldest time sees, since what lies beneath may have gaps.
Applying the entry again gives the same bytes as on a replica that did not crash. Pages now count bytes, and end within a key (bug 63).

While a node of protocol version 3 remains, a holder proposes no step that such a node might not survive. That range's collection waits at the key until the upgrade ends.

**Tests.** `TestCrashWithinACollectionChangesNoReadAndIsMadeGood` cuts the power at every sync. It fails with one batch, and with the deletion erased first.
`go test ./internal/storage/mvcc -run Heavy -heavy` has the 36 million versions and the large rows.
Once, on real processes: three nodes of `6de72b7` died on 1.6 million versions of a deleted key of 1,000 bytes. With this program they were killed twice more
within the entry, and served 12 s after the third start. No replica had the key or any version of it.
With that key, a holder of this program and two followers of `6de72b7`, no node died. After the upgrade the steps went on through five kills, and left no version on any replica.
