# 4246. A changed byte of a backup goes unnoticed until it is read

**Found by** an independent tester. It stays an assumption, which now has an entry and a test.

**How it showed.** One byte of a full backup of 60 MB was changed in the storage. Three backups in quick succession succeeded, `status` was healthy, `windows` listed every time, and each restore failed with `damaged`. No wrong row was given.

**Cause.** Each incremental reads back 512 KiB for each second since the last, from 4 to 256 MiB. Those three read about 12 MiB.

**Why no fix can be whole.** A byte can change just after any check, and no listing shows it. Reading each link back as it is written would not find this change, which came later. Reading the whole chain in each incremental would, but then a small change costs as much as all that is stored.

**What can be done.** The delay can be bounded. Hourly backups take a week for 42 GiB, so a large chain is in effect never read. A schedule could verify its chain once in each `--full-every`, as a paced job.
That reads all of the chain again, which many providers charge for, so it needs a setting. Until then the manual says to run `backup verify`.

**Test.** `TestEveryListedTimeRestoresThoughTheStorageHasChangedAByte` is expected to fail.
