# K28: a crash just after an order lost its event

**Found by** reading. The manual stated it.

**How it showed.** An order took effect, its node crashed, and `waybill events` never showed who had given it.

**Cause.** The event was made after the order, and waited in memory for the cluster's table.

**Fix.** The node saves an event in its store before it carries out the order, saying that this may or may not have taken effect. The true event replaces that, and stays in the file until the table has it. A start stores what the file holds.
A request is now described before it is checked, so a URL that is not valid is left out: it may hold credentials.

**Not chosen.** Storing the event in the table first. `node abandon` must work while the table is unavailable.

**Test.** `TestOrdersEventOutlastsACrashOfItsNode`.

**Cost.** One sync before each order, for which it waits up to 2 s. Splits, merges and moves of leases, which are only counted, do not. An earlier release ignores the file.
