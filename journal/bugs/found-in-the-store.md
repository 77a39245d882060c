# Bugs found in the store before the simulator ran

The later ones are in the pages on [the simulator](found-by-simulation.md) and [process faults](found-by-faults.md).
None of these gave a wrong answer; each left a range unserved.

| What was seen | Cause | Fix and test |
|---|---|---|
| In the demo, waits of 2.5 s just *after* a killed node came back | A restarted store sits out elections for one support period, and so ignored the holder's order to take over. The holder had already stopped | An ordered handoff needs no such wait, since its holder has stopped. `TestHandoffToRestartedStoreIsPrompt` |
| The test for that never saw its target become ready | The target had the whole log but had lost the commit index in its crash. The leader saw nothing missing, and an idle range sends no heartbeats | A leader that asks for backing again also sends a heartbeat. The same test |
| Waits of 3.6 s at a kill, with 500 lease moves a second | Not traced to the end. One cause was found by reading: a dead store's support lasts 1.8 s and an idle follower looks caught up, so leases were still handed to it, each costing over a second | A target must have answered a recent heartbeat. `TestNoHandoffToSilentStore` |
| A node ended itself while five nodes were rebalancing | An excise cancels a flush, which Pebble reports as an error and then repeats | See [the engine's layout](../decisions/version-layout.md) |

Three tests passed with their bugs planted, and were made stricter. In two of them a second guard caught what the
first should have: a clock set back a minute tripped the check on clocks before the lease could matter, and a
replica that had crashed with a short log could not have won the vote that was to be withheld.
