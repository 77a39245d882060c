# 1359. A failed backup job deleted the objects of a published link

**Found by** the tester of upkeep.

**How it showed.** Disks were put back to while link 2 was made, and link 1's manifest was missing. The job came back, failed, and deleted link 2's objects.

**Cause.** It took the links in sight for all that there were. By reading, so did a schedule's job that went on to start a new chain, and any later expiry.

**Fix.** `archive.InUse` is the one source of what manifests refer to, and fails while a chain is cut short (B9). A job that has had an earlier owner asks it, whether it fails or succeeds, and so do compactions and expiries.

**Cost.** What interrupted jobs have left stays until the manifest is back, or its chain has expired.

**Tests.** `TestRevivedBackupDeletesNothingOfALinkBehindALostManifest`.
