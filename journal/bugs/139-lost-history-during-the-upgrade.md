# Bug 139: after `recover` during the upgrade, an import committed in part

**Seen as** "committed 400000 rows" with 296,970 showing, and a job that stayed `succeeded`. Found by an independent trial of the tools.

**Cause.** All of rule I8 waited for cluster version 4. `recover` and `node abandon` leave a record that names no version, so a node that was given up held the
version down until it was replaced: just when history may have been lost.

| What waits for version 4 | While it was held down | Now |
|---|---|---|
| The count of staged rows before a commit | An import committed in part, and no later check counts | Does not wait. It is left out only if a holder of protocol 3 refuses it |
| Inquiries and the mender | Ranges hung or stayed reserved, and losses went untold | They run from the survivors' start, and seconds after an abandonment |
| Signed chains, collection within a key, a restore's end of outcomes that `e96c8f4` stored | As with `6de72b7` | The same |

**Fix.** `recover apply` raises the version in each survivor's saved policy, so the old program no longer starts there. The version merges by itself, as a maximum, so
that no revision is invented that could hide a real one. A node that was given up does not count toward the version, unless the table of nodes shows that it has been granted its next life.

Leaving the lost nodes out alone would not do: an import that is not held commits before the raise, and a survivor may be started late, or with the old program.

**Cost.** A recovery with this program cannot go on with `6de72b7`. An abandoned node comes back only with the new program, once all others have that.

**Limit.** A dead node of `6de72b7` holds the version down until it is started, replaced, decommissioned or abandoned, and `status` is unhealthy meanwhile. If disks are
put back while a range's holder still runs `6de72b7`, an import there is not counted.

**Tests.** `TestImportsAreCheckedAfterARecoveryBeforeTheUpgradeHadEnded`, `TestOlderProgramDoesNotStartOnARecoveredStore`, `missingRowDuringUpgrade` in `TestProtocol`,
`TestAbandonedNodeDoesNotHoldTheClusterVersionDown`, `TestLifeThatWasGrantedAndHasNotSpokenHoldsTheClusterVersionDown`.
