# 293. An expiry deleted a chain that it could not mark

**How it showed.** With the right to delete and none to write, an expiry succeeded, and the URL then read as damaged.

**Cause.** Some servers answer 403 when a quota is used up, so the expiry took every refusal of its marker for full storage. It also passed over the second try, after the objects had gone.

**Fix.** A quota is told by the error's code, and is `disk_full`. Only that lets objects go before the marker, and no manifest goes without it.

**Cost.** On a full server that says so in yet another way, an expiry fails until there is room for a few hundred bytes.

**Test.** `TestExpiryDeletesNoManifestWithoutItsMarker`, `TestUsedUpQuotaIsFullStorageAndAnyOtherRefusalIsNot`.
