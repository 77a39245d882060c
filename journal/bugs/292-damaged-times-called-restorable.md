# 292. Damaged times were called restorable

**How it showed.** An incremental's object was taken away. `backup create` failed and advised `--full`. After that, the console and `backup windows` offered every moment, and a restore of the lost ones failed.
`status` was healthy with a first or a middle manifest gone.

**Cause.** Damage was one text in the cluster's record of the newest chain, which the next chain replaced. A reader without a cluster never saw it, and only a backup recorded any.
A full backup reached back over damage only if a schedule had begun it. `status` looked only for each chain's last manifest.

**Fix.** Whoever meets a bad object writes a note under `damaged/`, which every reader loads (B14). Keeping it in the cluster was the other choice, but the windows matter most once that is lost.
A note is unsigned and may be wrong, as from a reader that names too few of a URL's servers. So it refuses no read, and it says where to look: a backup looks there again before it acts on it.
Every full backup reaches back over known damage. `status` lists the manifests, and reads those whose version it has not seen.

**Cost.** One more listing for each reader, beside the others. `status` makes five listings for each chain that it watches, in place of one read. A reader that may not write leaves no note.

**Test.** `TestDamageThatAnyoneMeetsLeavesTheWindowsUntilItIsMended`, `TestFullBackupReachesBackOverKnownDamageWhichStaysKnown`, `TestLostOrChangedManifestIsAProblemAtOnce`.
