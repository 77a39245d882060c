# 2116. The console showed what was not so

**Status:** fixed. All were found by trying the console in Chromium.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| `ACME  Ltd` read `ACME Ltd`; decomposed accents and invisible fillers looked like other keys; right-to-left text reordered keys; long bounds were cut with no mark | Three places quoted keys, each in its own way, and HTML joins spaces | One function, `keys.Quote`. Pages keep spaces, and show characters in their stored order | `TestQuoteShowsNoKeyAsAnother`, `TestDescriptionsKeepTheirSpacesAndHideNothing` |
| A steady 490 reads/s was drawn as under 100, and later as 900, after a node stood still for 35 s | The nodes' periods were added by number, and that node had one long period | They are added by age. Times of which some node has no record are shaded | `TestNodeThatStoodStillRewritesNoPast`, `TestChartsShadeTheTimesThatLackANode` |
| `status` named a harmless damaged file, and not the one that had cost times | It had one line for all earlier chains | A line for each, with those that cost times first | `TestStatusNamesTheDamageThatCostsTimes` |
| A schedule was "on time" with its only link ruined | The list read only the cluster's record, and `verify` leaves its note in the storage | The list asks what `status` asks | `TestScheduleShowsDamageThatVerifyFound` |
| A held purge had "deleted" its rows; a replacing restore showed no span and no deletions | The count was shown whatever the outcome, and a restore's result had none | Both are shown | `TestDeletionsAreShownAsWhatBecameOfThem`, `TestReplacingRestoreNamesItsSpanAndItsDeletions` |
| A stalled job was "running" | The page ignored the stall | It is "stalled" or "parked", with the reason | `TestJobThatDoesNotMoveIsNotShownAsRunning` |
| Damage to merged links, and all but a chain's first, was left out | Merged links got no note | `verify` notes them too. Earlier readers pass over such notes | `TestDamageToAMergedLinkIsNotedUntilItIsMended`, `TestBackupsShowAllDamageOfAChain` |

**Not chosen.** Escaping all that is not ASCII would tell every two keys apart, but nobody could read a Japanese or Greek key.
So letters of two scripts that look alike, such as the Latin and the Cyrillic `a`, still look alike.

**Cost.** Hebrew and Arabic keys read backwards in the console. `backup schedule list` waits up to a second for the storage.
