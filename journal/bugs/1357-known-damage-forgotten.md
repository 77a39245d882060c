# 1357. Known damage dropped out of `status` and the console, or never reached them

**Found by** the tester of the console.

**How it showed.** After two more full backups `status` no longer named a damaged chain, and after eight nor did the console. `backup verify` without the right to write did not say that it left no note.
A chain that had lost all files of its last link passed for sound after the next full backup.

**Cause.** `status` looked only at the newest chains, and at notes since the newest began. The console listed damage only with the chains that it drew. A new chain recorded how far the old one had reached, and no reader heeded that.

**Fix.** `status` lists all chains, and has a note for any damage to an earlier one. The console lists that too. `verify` says when nobody else will know. Readers hold a chain against the reach that later ones name.
`status` also names a newest chain that goes on across a promotion (bug 1302).

**Cost.** Each `status` lists all manifests of a URL, and each node reads each once. If its second runs out, the last finding stands. [1615](1615-status-forgets-a-lost-last-link.md) has the rest.

**Tests.** `TestStatusNamesDamageUntilItIsMendedOrExpired`, `TestVerifySaysIfItCouldLeaveNoNote`, `TestLostLastLinkStaysKnownAfterTheNextFullBackup`, `TestDamageToAChainThatIsNotDrawnIsShown`.
