# 4248: On full storage, a failed expiry left a full backup's objects for good

**Found** by an independent tester. An expiry took a chain out of use and then failed once. No later one freed the full backup, so the storage stayed full.

**Cause.** With no room for a marker, an expiry deletes the chain's first manifest, which alone names that link's job. It noted the job only in its own checkpoint.

**Fix.** An expiry also heeds the checkpoints of the URL's expiries that failed or were cancelled. Those are kept, which the record of a scheduled backup is not. This also frees what earlier releases have left.

**Test.** `TestExpiryOnFullStorageFreesWhatAFailedOneHasGivenUp`.

**Cost.** An expiry that meets objects which no manifest names reads the table of jobs once. The note lies in the cluster, so another cluster cannot finish such an expiry.
