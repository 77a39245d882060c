# 1363. A scan that began during a restore succeeded without the target's rows (K22)

**Found by** the tester of upkeep.

**How it showed.** A slow scan reached the target after the restore had committed, and gave none of its 100 rows.

**Cause.** The holder refused such a read only while the restore was undecided.

**Fix.** Later pages say that their timestamp is only the present at which the scan began. They fail with `span_busy` where a restore was under way at that time (I10). So do counts, fingerprints and the scans of a `View`. A read that names such a time is answered as before.

**Cost.** Each such page looks through its range's imports.

A caller over HTTP that goes on at another node says the same with `of_present`, as the TypeScript client does. It leaves that out for a node that is too old to know it. [1740](1740-transaction-passes-restore.md) has other transactions.

**Tests.** `TestScanThatBeganDuringARestoreDoesNotPassOverItsRows`, `TestScanOverHTTPThatResumesAfterARestoreDoesNotPassOverItsRows`, and the TypeScript client's test of a resumed scan.
