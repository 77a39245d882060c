# 1341. `backup events` and `backup imports` left out what was behind a lost manifest

**Found by** the testers of feeds and of upkeep.

**How it showed.** With a manifest of the older chain lost, `backup events` gave 541 of 634 events, and `backup imports` dropped a lost commit. Both succeeded.

**Cause.** They asked only for damage that may hide the latest time.

**Fix.** Both get their links from `Catalog.Records`, together with why any are missing. They list what there is, and then fail with `damaged`.

**Cost.** They fail until the manifest is back or its chain has expired, even if a later chain covers its times.

**Tests.** `TestEveryQueryOfADamagedBackupAnswersWhollyOrFails`.
