# 1304. A promotion stopped short of the backup's end

**Found by** the tester of backups.

**How it showed.** The old chain got a link while a full backup was made, and so ended later than the new one. A standby took the new chain, and `standby promote` succeeded at its end. 20 rows were missing, and a deleted one stayed.

**Cause.** The standby read only the chains from its own on, and asked that part for the backup's end. All loaders returned the same type.

**Fix.** The loaders of some chains return a `chain.Part`, which has no end, windows or expiry. A standby that finds nothing more in its part reads the whole backup, and pins an earlier chain that it needs (S10).

**Cost.** A standby reads all manifests once for each owner, and again whenever the names of the earlier chains' files change.

**Tests.** `TestStandbyReachesTheEndOfAnEarlierChain`.
