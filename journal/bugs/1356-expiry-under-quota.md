# 1356. Under a quota, `backup windows` listed times whose objects an expiry had deleted

**Found by** the tester of jobs.

**How it showed.** The storage's quota was not freed at once by deletions. The expiry deleted the old chain's objects and could not store its marker. The times stayed listed, and their restore failed.

**Cause.** It counted on the deletions to make room for the marker.

**Fix.** If the marker finds no room, the chain's first manifest is deleted before any object, which takes all its times out of the windows. The checkpoint keeps that link's job, so that a later owner still finds its objects.

**Cost.** Until the marker is stored, the chain shows as damaged. If the job fails before it has deleted the first link's objects, they stay.

**Tests.** `TestExpiryUnderAQuotaListsNoTimeWhoseObjectsAreGone`. `TestExpiryDeletesNoManifestWithoutItsMarker` now expects that one manifest to go on full storage.
