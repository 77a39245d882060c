# 4250: A verification beside the weekly merge reported false damage

**Found** by an independent tester. A slow `verify` met a merged link that the schedule had deleted meanwhile.

**Cause.** It tried again only if another manifest had replaced the damaged one. Nothing replaces an outdated merged link.

**Fix.** It also tries again if the manifest is no longer listed. The manifest now goes before the objects (bug 4249), so that is always seen.

**Test.** `TestVerifyTakesADroppedMergedLinkForNoDamage`.

**Cost.** None.
