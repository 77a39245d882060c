# 1521. A promotion left out the keys of a wider chain that ended earlier

**Found by** a reading, beside bug 1520.

**How it showed.** A chain of some keys got a link while a full backup of all was made. The standby applied that link, and was promoted with none of the other keys. A restore of the latest time refuses that.

**Cause.** The standby was at the backup's end by its time alone.

**Fix.** It must also have the keys of every chain (S10). Until the wider one gets a link, the standby names that as its problem.

**Cost.** If the primary is lost just then, only `--as-applied` promotes.

**Tests.** `TestPromotionLeavesOutNoKeysOfAChainThatEndsEarlier`.
