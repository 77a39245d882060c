# Bug 42: after `recover`, orders and settings succeeded and did nothing

**Seen as** lost nodes that stayed members after `node decommission`. Found by review.

**Cause.** The survivor of the policy's row had missed changes that other nodes had heard by gossip. A change counted on from the row's revision, and gossip kept its higher one.
Garbage collection also went by the row's older `history`.

**Fix.** Every reader of the row takes the gossiped policy instead if that is ahead, and the next change stores it. That costs nothing.

**Test.** `TestOrdersTakeEffectAfterThePolicyLostChanges`.
