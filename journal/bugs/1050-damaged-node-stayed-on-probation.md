# A damaged node stayed on probation, and was not rebuilt

**Seen** in the simulator, with seed 1060332 at `8f864455`. A node whose store was lost as a whole said for over a minute that a range "is not served by a sound node".
It held that range's lease itself. No data was lost, and no answer was wrong.

**Cause.** The node had been slow, and was on probation when it found the damage. A node with a disk fault left the cause and the probation in its gossiped record as they were, so the probation lasted as long as the fault.
A node on probation keeps a lease for a minute if an operator or a scatter has placed it there. New ones kept coming, so the node had one each time that it asked to give its store up.
The elections in the log followed from that: it stepped down whenever it could not read a copy for a new replica.

**Fix.** A node with a disk fault reports neither a cause nor a probation. It then hands over every lease, and an operator's transfer to it is refused.

**Test.** `TestDiskFaultEndsAProbation` in `internal/node/server`.
