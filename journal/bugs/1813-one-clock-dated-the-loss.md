# 1813. One wrong clock at a survivor's start hid a recovery's loss, or stopped the cluster

**Found by** the tester of the operator's tools.

**How it showed.** A survivor started with its clock a minute behind, for 2 s. A transaction then committed on a lost read, and a cursor of lost history was taken. With one of three an hour ahead, no node served for that hour.

**Cause.** Each survivor dated the loss, and so its ranges' floors, by one reading of its clock, before it had compared that with any other.

**Fix.** The date is the lowest of the survivors' clocks, but no earlier than `apply`. That refuses if any survey was taken, or has a write, later than its own clock shows.

**Test.** `TestSurvivorThatStartsWithItsClockBehindHidesNoLoss`, `TestSurvivorThatStartsWithItsClockAheadDatesNoLossInTheFuture`, `TestPlanIsRefusedIfTheSurvivorsClocksDisagree`.

**Cost.** Two surveys of one store now differ in their time, so all survivors need the very same files. A lone survivor whose clock is ahead still waits for that time, as any range's only voter does.
