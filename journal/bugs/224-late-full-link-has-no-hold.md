# 224. Backups failed after a full link had arrived late

**How it showed.** Found by an independent trial. A full backup was cancelled while its manifest was on its way, and further links went to the old chain. The manifest then arrived.
Once its end had left the history, `backup create` failed with `not_covered`. No moment was lost.

**Cause.** The next backup continues the highest chain, but the hold on history had moved on with the one before.

**Fix.** If the history is gone for a chain that the cluster has never recorded, the backup starts a new one, as a schedule does. The hold lets that reach back to the older chain's end, so there is no gap.

**Not chosen.** To hold history for a link that may never come would keep seven days of it after each such failure.

**Cost.** That backup is a full one.

**Test.** `TestBackupsGoOnAfterAFullLinkThatArrivedLate`.
