# Bug 43: backups and expiries were reported wrongly

Found by review. An independent trial of the tools saw an expiry exit 1, "nothing was applied", after it had deleted a chain.

| Seen as | Cause | Now | Test |
|---|---|---|---|
| An age in `status` for a URL with no link | The end of a hold passed for that of a link | It says that no backup is known | `TestStatusGivesNoAgeForABackupThatHasNoLink` |
| `unavailable`, "no link was added", for one that was | The job table turned every `outcome_unknown` into that | Undoing the job decides, and says `outcome_unknown` if the manifest is in doubt | `TestBackupWhoseManifestIsInDoubtSaysOutcomeUnknown` |
| A cancelled or failed expiry that had given up times | Nothing recorded that | It fails with `outcome_unknown`, and so does the cancel | `TestCancelOfAnExpirySaysIfItMayHaveGivenUpATime` |
| A refused dry run listed as an aborted import | Undoing a restore always recorded an abort | A dry run records none | `TestRefusedDryRunOfARestoreIsNoAbortedImport` |

To refuse the cancel would have left no way to stop an expiry that goes on to write a base for hours, or that can never finish.
