# 274. A feed could end with `conflict`

**How it showed.** Found by reading. A receipt's write that runs out of time between two tries returns the last one's conflict. With nodes patched to end every write so,
one of 200 followers got that answer before its own timer fired, and ended. Stopping the nodes gave none, since their connections close first.

**Cause.** The feed asked again only after `unavailable`, `overloaded` and `outcome_unknown`.

**Fix.** It does after `conflict` and `aborted` too. None of 4,000 followers then ended so.

**Test.** `TestReceiptThatANodeGaveUpOnIsWrittenAgain` has the rule, and not the race.
