# 1833. A scheduled purge that was refused left the status healthy

**Found by** a reading, by the tester of bulk changes.

**How it showed.** Beside 256 unfinished jobs, no scheduled purge could be submitted. Rows stopped expiring, and only a log line at debug level said so.

**Cause.** A schedule took its failure from its last job, and there was none.

**Fix.** The node that is refused stores the reason with the schedule. `status` reports it until a purge succeeds.

**Cost.** None.

**Test.** `TestStatusNamesAScheduleWhosePurgesAreRefused`.
