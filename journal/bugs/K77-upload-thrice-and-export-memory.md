# K77. An upload was sent three times, and exports grew by 72 MiB

**Found by** a reading of the journal.

**Exports.** That had been [traced and fixed](../decisions/heavy-chains.md#an-exports-memory). In one more run of `BenchmarkExportMemory`, on three cores, the live heap grew by 42 MiB, and by at most 57 with garbage. The promise is 64.

**The upload** was not tried again, and its cause stays unproved. The same check got two to four copies from a lease move or a paused holder, and its machine was crowded. [K47](K47-entries-crossed-twice.md) is about lease moves.
