# 2129. An outage of DNS stopped requests, and `memory.high` was ignored

**Seen** on three nodes that advertise names. 75 s after those stopped resolving, 4 of 9 writes failed, and `status` advised `recover`. Now none of 9 fails, and `status` is healthy, with a note that names the lookup.

**Cause.** Idle connections close, each new one needed a lookup, and no address was remembered.

**Fix.** A node, and a client that has found its cluster, remember where each name last led. They go there if its lookup fails or takes over 300 ms. The lookup goes on, and an answer without that address has it forgotten,
or a resolver that is always slow would hide a move. Whoever is there is checked as at any address. `Open` remembers nothing, since it could not tell another cluster, and `init` counts a name whose lookup failed as silent.

**Left.** A process that starts during the outage knows no address.

**Memory.** The library reads only `memory.max`. A node's cap now also heeds the lowest `memory.high` of its control group and those above it.

**Tests.** `TestLastAddressStandsInOnlyWhileLookupsFail`, `TestMemoryHighOfTheGroupOrOneAboveItCounts`.
