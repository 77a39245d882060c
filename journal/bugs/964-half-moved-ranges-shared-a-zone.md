# 964. Ranges that were moved halfway had two replicas in one zone

**How it showed.** With nine nodes on one core, some requests of the drill `zone-lost` waited until the zone was back. In two runs, 24 and 5 of 6,002 ranges were in only two zones just before the loss.

**Cause.** A split in bulk, an import and a merge move a range one replica at a time, and took out any old replica for any new one. Only the last step was sure to restore three zones.
A split gives its moves a third of its time. On starved nodes it stopped them halfway, and then cut each such range into about 55. Their holders mend that at a few moves a second.

**Fix.** Each step takes the pair of replicas that leaves the most zones, and moves the lease first if only the holder will do. A drill now fails if a range begins in too few zones.
The split still ran out of time in the next two runs, but all ranges were in three zones, and the longest waits were 2.0 and 2.5 s. Two more runs gave 2.1 and 2.6 s.

**Test.** `TestEveryStepOfAMoveKeepsARangeInThreeZones`.
