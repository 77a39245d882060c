# Where the time goes

## The question

**With 30 servers at 2.3 M row operations a second, which phases of the main job are far from the hardware's limit, and is that work, a tail or waiting?**
One machine of 32 cores carries an eighth of that rate. Its processes share one clock, one disk and one scheduler, so it has neither a network nor a machine that is last.

| Size | Reason |
|---|---|
| 30 servers of 8 cores, 60,000 ranges | The main job's full size |
| 16 client machines of 8 cores | [Twelve had too little room](fleet-main-job.md#what-the-third-run-showed) |
| 20 M shipments, and then 200 M with most memory taken away | The first compares with earlier runs, and its purge ends in minutes. The second fills half of each disk |
