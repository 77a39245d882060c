# 1340. After damage was noted, `backup history` left versions out and succeeded

**Found by** the tester of backups.

**How it showed.** An object of the older of two chains was lost, and `backup verify` noted that. `backup history` then gave 2 of a key's 6 versions, with no error.

**Cause.** At its end it asked for damage to manifests, which knows no notes, and for gaps between windows, which leave a noted chain out.

**Fix.** `Catalog.Cover` says whether keys and times are whole, pending, expired, gapped or damaged, from both kinds of damage. History asks it about all earlier times, and an expiry about the oldest time to keep.

**Cost.** None. A history no longer fails for damage that another chain covers.

**Tests.** `TestEveryQueryOfADamagedBackupAnswersWhollyOrFails` puts eight kinds of query to three chains with lost history, while each file in turn is lost or spoilt, noted or not.
