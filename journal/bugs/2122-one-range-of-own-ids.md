# 2122. One range's loss stopped every write under an own ID, and no list showed it

**How it showed.** Two of nine nodes died. All writes under own IDs failed, whatever their keys, and so all of the TypeScript client's. `range list --unavailable` was empty if no users' range was hit.

**Cause.** The outcomes under own IDs lay in one range until size or load split it. The list had only users' ranges, and `status` only counted the others.

**Fix.** The list has the cluster's own ranges too, and `status` says what stops with them. A client asks for those, since an older one would take them for users' keys.
The holder of a range of own IDs halves it while it has more than a node's share, pins the bound, and deals the new half out.

| Option | Verdict |
|---|---|
| Split when the cluster is founded | It has one node then. Growth and upgrades would each need a step too |
| Let balance move the new ranges | It counts all ranges alike, so among thousands they would stay together |
| One node makes all the bounds, and deals all the ranges | If it stopped between the two, they would stay together. By halves, that leaves two together, which each send a half away |

**Numbers.** Nine simulated nodes get 16 ranges, and the worst pair of nodes stopped 3 of them.

**Cost.** The share of writes that a random pair stops is the same on average. It is now small and common, where it was rare and total. So a `recover` more often has a range of own IDs to bring back.
Only more voters lower the average. A cluster that shrinks keeps its ranges.

**Tests.** `TestLossOfTwoNodesStopsOnlyAShareOfOwnIDs`, `TestOwnIDsAreCutIntoAShareForEachStore` and `TestStatusNamesALostMajority`.
