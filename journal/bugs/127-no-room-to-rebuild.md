# Bug 127: a damaged store on a disk that was over half full did not heal

**Seen as** one flipped bit on a disk that was 55% full: the node set its store aside, could not refill beside it, and left most ranges on two replicas. `status` named no cause.
An old disk did the same. Found by an independent trial of the fix of bug 12.

**Cause.** A node never deleted a store that it had set aside.

**Fix.** R13. A node deletes its last store if that takes more of the disk than is left, and only with two proofs.

| Proof | Without it |
|---|---|
| When the next life was granted, each of the store's ranges was served, and the store had not been abandoned. The new store's identity records that | Ranges that went on from an old disk may lack writes that only this store has |
| Now every range is served, and has two current replicas on nodes that know of no damage | It may be the last copy of some range |

It never deletes a store that is not, by its own identity, this node's previous life, nor one with a half that belongs to another store, nor any once `recover` has run on the node.
`status` names each store that stays and is in the way. The directory is renamed first, so a crash leaves no half of a store under a store's name.

**What was weighed.** Deleting before the new store starts needs no record, but gets one chance at the second proof. Waiting until the disk is full would have the node's ranges refuse writes first.

**Limit.** If the answer that grants the life is lost, or the node crashes before it has made the new store, the first proof is lost and the operator decides.

**Cost.** On such a disk the damaged files are not kept for study.

**Tests.** `TestDamagedNodeHealsOnADiskThatIsHalfFull` and the others of its file, `TestNothingButTheSpareStoreIsDeleted`, `TestPowerLossAtAnyStepOfDeleteSpare`.
