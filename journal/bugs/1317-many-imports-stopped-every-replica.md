# 1317. Many small imports stopped every node of their range

**Found by** the tester of upkeep.

**How it showed.** A range's 16,208th import of two 4 KiB keys stopped all three nodes with "too large to store". They stopped again at each start, and so did `recover`. A merge could do the same.

**Cause.** A range's state lists the imports of its history, and is one value of the engine, which takes 128 MiB at most. Nothing looked at its size before the command had committed.

**Fix.**

- A holder refuses to begin an import, or to finish a merge, that would take the state past 16 MiB. It refuses nothing that ends an import, so a refused one still leaves a fence of some 40 bytes.
- A range splits once its state has 2 MiB, if a key parts its imports.
- A state that is too long for one value is stored in pieces. So a stopped store starts, and an entry from a holder of the last release applies. Shorter states are stored as before.
- The holder checks the keys, values and size of each commit, part and block of rows against the store's limits (R17). Nodes checked their callers' keys, but the holder relied on that.

**Cost.** A range whose imports all overlap takes about 150,000 of them within its history, or 2,000 with the longest keys. Each step still writes the whole list.

**Not chosen.** A key for each import's record would end that rewriting. It changes the commands, the snapshots and the stored state, and would need the limit all the same.

**Tests.** `TestRangeThatRemembersTooManyImportsRefusesTheNext`, `TestRangesThatRememberTooManyImportsDoNotMerge`, `TestHolderProposesNothingThatTheStoreCannotHold`,
`TestStateThatIsLongerThanAValueOfTheEngineApplies`, `TestRangeThatRemembersManyImportsSplitsIfThatPartsThem`.
