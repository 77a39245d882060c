# 383. Bulk changes that reached a node of the last release blamed the wrong thing

**How it showed.** During an upgrade, a purge failed with `internal`, and an import with a deletion said that its batch was malformed. Nothing was applied.

**Cause.** The client looked for gRPC's code for an unknown method, which its connection had already turned into `internal`. It did not explain the second answer at all.

**Fix.** Both answers become `refused`, with the advice to finish the upgrade.

**Test.** `TestAnOldNodesRefusalsOfBulkChangesBlameTheUpgrade`.
