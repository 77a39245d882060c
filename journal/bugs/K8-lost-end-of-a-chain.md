# K8. A chain that loses its last links with its cluster restores an older state

**Found by** a reading of the journal.

**How it shows.** Every file of the last links is gone, and so is the cluster. `restore` of `latest` gives the state at the last link that is left, and says which time that is.

**Why no program can notice.** Let one cluster make links 0 and 1, and another only link 0, with the same bytes. Delete the files of link 1, and both clusters. The two URLs are now equal, and the second must restore.
No earlier file can announce a link, since its cluster may be lost before it makes one. Objects that are left without their manifest and head prove nothing either: an interrupted backup leaves the same.

Every witness that does survive is heeded: the head, a merged link, a later chain, the cluster's record, and a head given to `--expect` (B11, B13).

**Tests.** `TestLossOfAChainsEndIsNoticedWithoutItsCluster` shows the assumption. `TestLostLastLinksAreNoticed` has the witnesses.
