# Bug 106: `backup imports` refused a backup whose newest chain was narrower

**Seen as** "does not cover all keys" after `backup create --full --prefix`. Found by an independent trial of the tools.

**Cause.** The command planned a restore of all keys, only to learn whether the newest links were damaged.

**Fix.** It asks that alone. There is no cost.

**Test.** `TestImportsAreListedThoughTheNewestChainIsNarrow`.
