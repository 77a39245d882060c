# 2109. Two things that release `c0f6c2cb` left passed for whole

**Found by** a review, as what [1302](1302-promoted-backup-lacks-rows.md) and [1611](1611-keys-added-late-had-an-empty-past.md) had left open.

**A chain across a promotion.** It lacks the standby's rows. If it has only some keys, or a base, it looks like the sound chain of a cluster that began empty.
Both kinds were made with that release and compared field by field. They differ only in IDs, times, hashes and one log position.

Readers now refuse both, unless one of these settles it:

| Sign | Verdict |
|---|---|
| Any link at the URL has `own_from`, as all new ones do | Exact, for all of that cluster's chains |
| The chain's own cluster is the reader | Exact |
| Its last link is from a release without standbys, or from protocol 6 on | Sound |
| Its full backup has a row | Sound: that cluster could not become a standby |
| It has all keys, and knows own IDs' outcomes from its full backup on | Sound: a promotion raises that time |
| The URL has `never_standby=true` | The reader's word |

The word is an option of the URL, since that reaches restores, standbys and every query, and needs no right to write. A command that leaves a note would not work on a locked or copied backup.

**Keys that a standby got late.** That release did not note them, so a revert to an earlier time deleted them. A range knows such a standby by its lack of `empty_until`, and cannot know which keys came late.
So it refuses all keys' times before its promotion or, if it still follows, before the first link that it applies at protocol 7. The primary's backup has those times.

**Limit.** Until that link, a following standby of that release still calls such keys absent. Refusing all times before its present would end every scan that outlasts a link.

**Tests.** `TestChainThatMayCrossAPromotionIsReadOnlyOnItsReadersWord` reads six chains that the release wrote. Also `TestClusterTakesAChainThatMayCrossAPromotionOnlyOnItsReadersWord`,
`TestNewLinkSaysWhetherItsClustersOlderChainsCrossAPromotion` and `TestStandbyOfAnEarlierReleaseHasNoPastBeforeItNotedLateKeys`.
