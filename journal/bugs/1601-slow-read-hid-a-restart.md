# 1601. A slow read hid a restart, so a cancelled import could commit after all disks were put back

**Found by** a test: `TestImportCancelledBeforeItStagedARowStaysCancelled/damaged_backup` failed once on a busy machine.

**How it showed.** The import had been cancelled, the disks were put back, and the backup that knew of it was damaged. The job went on, and succeeded.

**Cause.** By reading. An owner gives such a job up only if its node has started since the job began. It read the cluster's time, and then subtracted its uptime. That read can wait for seconds just after a start, and the start then seemed earlier by as much. This fits the scene that failed, but 96 more runs on three busy cores did not show it again.

**Fix.** The uptime is taken first, so any delay makes the start seem later.

**Test.** `TestSlowClockNeverMakesAStartSeemEarlier`.

**Cost.** None.
