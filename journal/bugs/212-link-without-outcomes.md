# 212. A restore of all keys from a link without outcomes kept the later ones

**How it showed.** Found by an independent trial. After an upgrade, and a restore in place from a link of `e96c8f4`, repeats of later transactions were acknowledged and not applied.

**Cause.** If the link had no outcomes under own IDs, the restore left the cluster's alone.

**Fix.** A restore of all keys always replaces them (X6). If the link has none and is this cluster's, the job stages those that the cluster had at the restored time, or as many of them as it still has.
Others up to that time are `unknown`.

**Cost.** Such a restore copies up to a day's outcomes on one node. A node of `6de72b7` that adopts it fails it with `not_covered`.

**Test.** `TestRestoreFromALinkWithoutOutcomesEndsTheLaterOnes`.
